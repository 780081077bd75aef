# Hung member commits partial replacement

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** As with a paused node, after its storage had hung.

**Cause.** The discard expired behind the hung call, and any writer committed a pending replacement.

**Fix.** Only its own descriptor commits a replacement. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/hung_member_commits_partial_replacement.sh`.

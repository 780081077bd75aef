# Failed member commits partial replacement

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** After a failed write, another descriptor's append committed the incomplete content on a node that had been paused.

**Cause.** That node had missed the discard, and any writer committed a pending replacement.

**Fix.** Only its own descriptor commits a replacement. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/failed_member_commits_partial_replacement.sh`.

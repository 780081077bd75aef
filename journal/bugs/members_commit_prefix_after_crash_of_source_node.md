# Members commit prefix after crash of source node

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** The source's node crashed during `cp MEMBER GROUP`, and the others committed the prefix.

**Cause.** The commit had one phase.

**Fix.** Every member confirms it first. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/members_commit_prefix_after_crash_of_source_node.sh`.

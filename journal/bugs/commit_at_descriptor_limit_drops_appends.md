# Commit at descriptor limit drops appends

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** At the descriptor limit, a commit dropped a job's lines and reported `ok`.

**Cause.** A failed open for reading counted as no appended bytes, and temporary files used the descriptor reserve.

**Fix.** Each failed read fails the commit, and temporary files leave the reserve free. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/commit_at_descriptor_limit_drops_appends.sh`.

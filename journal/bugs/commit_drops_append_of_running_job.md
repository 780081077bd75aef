# Commit drops append of running job

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** 32 to 37 of 40 commits of `> GROUP` lost lines of a job that appends in a loop.

**Cause.** The lines between the last read and `ftruncate` were cut off.

**Fix.** On a local file system, a file grows by appends, and on ext4 and XFS it shrinks by `FALLOC_FL_COLLAPSE_RANGE`. Elsewhere the race
remains. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/commit_drops_append_of_running_job.sh`.

# Stack read exhausts locked memory

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** After a stack read, the job's io_uring calls exceeded `RLIMIT_MEMLOCK`.

**Cause.** Cached perf ring buffers stayed charged to the user.

**Fix.** No timer outlives its snapshot.

**Test.** `tests/cases/read_effects/stack_read_exhausts_locked_memory.sh`.

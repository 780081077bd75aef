# Write after seek to end of group

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A write after `SEEK_END` overwrote the start of each file.

**Cause:** A group had size 0, also for writers.

**Fix:** A writer's `fstat`, which glibc's `fseek` uses, and `SEEK_END` ask the members. With unequal sizes, the seek or
the write at that size fails. A huge size as a marker for the end was rejected: it raises SIGXFSZ under `ulimit -f`.

**Test:** `tests/cases/file_writes/write_after_seek_to_end_of_group.sh`, `test_end_of_a_group`

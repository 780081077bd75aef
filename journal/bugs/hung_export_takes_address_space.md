# A hung export took the address space

**Found by:** an independent tester (a model), on 1bb13fe.

**Symptom:** Under `ulimit -v` of 4 GiB, `resume` timed out until the file server returned.

**Cause:** Each blocked read kept a thread with a stack of 8 MiB.

**Fix:** Under any limit, stacks have 2 MiB, and the reads of one file system take at most a quarter of the address space.

**Test:** `tests/cases/budgets/hung_export_takes_address_space.sh`.

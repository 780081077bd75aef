# Open without creation flag

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A group open with `O_TRUNC` or `O_APPEND` created the file on other nodes, and `touch` did not.

**Cause:** The kernel removes `O_CREAT`, so the mount guessed it.

**Fix:** It is read from /proc/PID/syscall. That alone broke `cp`, which omits `O_CREAT` once its `stat` has found one
member, so the guess stays after a `stat`, and without the right to trace the caller.

**Test:** `tests/cases/file_writes/open_without_creation_flag.sh`

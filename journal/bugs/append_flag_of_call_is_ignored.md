# Append flag of call is ignored

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** `pwritev2` with `RWF_APPEND` wrote at the kernel's cached size.

**Cause:** FUSE does not pass the flag.

**Fix:** It is read from /proc/PID/syscall, for each write that does not continue the previous one.

**Test:** `tests/cases/file_writes/append_flag_of_call_is_ignored.sh`

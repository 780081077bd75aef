# Append flag of call after write

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** On the mount, the first `RWF_APPEND` write directly after a plain write overwrites what the job has
appended in between.

**Cause:** FUSE does not pass the flag on, and the mount examines the caller's system call only for a write that does
not continue the previous one.

**Fix:** The mount examines the call of each write without `O_APPEND`, which costs a read of /proc on a worker thread.

**Test:** `tests/cases/file_writes/append_flag_of_call_after_write.sh`

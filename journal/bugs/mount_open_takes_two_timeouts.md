# An open on the mount took two timeouts

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** An open with `O_APPEND` and `timeout=1s` took 1.8 s.

**Cause:** The requests that apply `O_CREAT` and `O_TRUNC` each had the whole timeout.

**Fix:** They end at the open's deadline. Cost: the nodes have three quarters of the timeout to find the files.

**Test:** `tests/cases/deadlines/mount_open_takes_two_timeouts.sh`.

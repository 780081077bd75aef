# Lookups on the mount waited for each other

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** With one hung export, a read took 18 s instead of 5 s.

**Cause:** libfuse 3.14 does not pass `FUSE_CAP_PARALLEL_DIROPS` to the kernel.

**Fix:** The front end catches libfuse's reply to `INIT` in a pipe, and adds the flag.

**Test:** `tests/cases/deadlines/mount_lookups_wait_for_each_other.sh`.

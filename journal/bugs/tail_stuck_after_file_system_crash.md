# Tail stuck after file system crash

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** After a FUSE file system had crashed and was mounted again, `tgfs tail -f` printed no further line.

**Cause:** The cursor stayed on the dead mount, whose `ENOTCONN` counted as temporary.

**Fix:** The cursor moves to the new mount, and leaves other files of the dead one.

**Test:** `tests/cases/log_following/tail_stuck_after_file_system_crash.sh`

# Tail prints lines twice after remount

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** After a remount of a shared file system, `tgfs tail -f` printed each line twice.

**Cause:** The new device number made the log its own successor.

**Fix:** On a shared file system the inode number suffices then, and the cursor moves to the new mount.

**Test:** `tests/cases/log_following/tail_prints_lines_twice_after_remount.sh`

# Tail drops rotated file after remount

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** After a file system's crash, `tgfs tail -f` silently stopped following a rotated file.

**Cause:** An unreadable rotated file was dropped, as a removed one is.

**Fix:** `ENOTCONN` is reported as a gap.

**Test:** `tests/cases/log_following/tail_drops_rotated_file_after_remount.sh`

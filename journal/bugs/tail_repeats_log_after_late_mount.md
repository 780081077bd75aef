# Tail repeats log after late mount

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** If a node server restarted before the log's directory was back, `tgfs tail -f` printed the whole log
again.

**Cause:** The saved position was given up at the first read.

**Fix:** It stays saved until a log exists.

**Test:** `tests/cases/log_following/tail_repeats_log_after_late_mount.sh`

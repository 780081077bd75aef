# Tail repeats log after mount over old mount

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** `tgfs tail -f` repeats lines after the file system is mounted again over its old mount. 5760c04 did not.

**Cause.** Since 951502c, two device numbers are one file system only if the old mount is detached.

**Fix.** Two mounts with the same source are one file system too. If the source names no storage, as `/dev/fuse`, their
mount points must also be equal.

**Test.** `tests/cases/log_following/tail_repeats_log_after_mount_over_old_mount.sh`.

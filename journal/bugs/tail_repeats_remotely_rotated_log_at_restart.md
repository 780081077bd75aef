# Tail repeats remotely rotated log at restart

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** After another host had rotated a log on a FUSE file system, a node server's restart repeated its lines.

**Cause:** The saved position had the inode number from before the rotation.

**Fix:** The cursor moves to a new pin when the number changes.

**Test:** `tests/cases/log_following/tail_repeats_remotely_rotated_log_at_restart.sh`

# Tail resume crashes node server

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** A restarted node server crashed if its log was absent and a rotated file had more than one batch of
lines.

**Cause:** The header of that batch dereferenced the null inode of the absent log.

**Fix:** The header has `inode=0`, which already means an absent file.

**Test:** `tests/cases/log_following/tail_resume_crashes_node_server.sh`

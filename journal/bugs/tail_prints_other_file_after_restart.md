# Tail prints other file after restart

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** After a node server's restart, `tgfs tail -f` printed a file that had reused the inode number of an empty
log.

**Cause:** Every file matches the checksum at offset 0.

**Fix:** At that offset, the name must be derived from the log's. Otherwise the gap is reported.

**Test:** `tests/cases/log_following/tail_prints_other_file_after_restart.sh`

# Tail withholds last line after restart

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** After a node server's restart, a rotated file's unfinished line waited 10 minutes although its writer had
closed the file.

**Cause:** The new node server did not watch the writer.

**Fix:** It searches for the writer again, unless the file system is shared.

**Test:** `tests/cases/log_following/tail_withholds_last_line_after_restart.sh`

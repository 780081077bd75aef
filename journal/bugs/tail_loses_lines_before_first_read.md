# Tail loses lines before first read

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Lines between the open and the first read were cut to the last 10.

**Cause:** The first read set the cursor.

**Fix:** It counts back from the size at the open.

**Test:** `tests/cases/log_following/tail_loses_lines_before_first_read.sh`

# Tail misreads line count

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `-n +2` printed the last 2 lines, and `-n 010` the last 8.

**Cause:** CLI11 converts with base 0.

**Fix:** `+N` is refused. Every integer option of `tgfs` drops leading zeros.

**Test:** `tests/cases/log_following/tail_misreads_line_count.sh`

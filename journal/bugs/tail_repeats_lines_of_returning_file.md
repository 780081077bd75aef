# Tail repeats lines of returning file

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** After a node server's restart, a link that returned to an earlier file repeated its lines.

**Cause:** The saved position covered only the current file.

**Fix:** The client saves and restores the positions in the rotated files too.

**Test:** `tests/cases/log_following/tail_repeats_lines_of_returning_file.sh`

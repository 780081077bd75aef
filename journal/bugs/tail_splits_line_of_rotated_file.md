# Tail splits line of rotated file

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** A rotated file's unfinished line is printed in two parts if another writer starts the new file first.

**Cause:** The move to the new file ends the line.

**Fix:** None. Waiting for the newline would delay the last line of a crashed writer by 10 minutes.

**Test:** `tests/cases/log_following/tail_splits_line_of_rotated_file.sh`

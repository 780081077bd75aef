# Tail splits line of rotated file

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** A rotated file's unfinished line is printed in two parts if another writer starts the new file first.

**Cause:** The move to the new file ends the line.

**Fix:** The line waits while /proc shows a descriptor that can write to the file. A crashed writer's line thus still
appears at once. A writer of another user or host is not visible.

**Test:** `tests/cases/log_following/tail_splits_line_of_rotated_file.sh`

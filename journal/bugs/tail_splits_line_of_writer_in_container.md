# Tail splits line of writer in container

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** A rotation split the unfinished line of a writer behind a bind mount.

**Cause:** A writer was recognized only by its path.

**Fix:** The file name and the inode number suffice, from Linux 5.14 on.

**Test:** `tests/cases/log_following/tail_splits_line_of_writer_in_container.sh`

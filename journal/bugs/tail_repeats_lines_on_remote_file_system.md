# Tail repeats lines on remote file system

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** After another host had rotated a log on a FUSE file system, each line was printed twice.

**Cause:** The pinned inode led to the new file, with another inode number, so it was followed as two files.

**Fix:** Files that are not local are compared by their file handles.

**Test:** `tests/cases/log_following/tail_repeats_lines_on_remote_file_system.sh`

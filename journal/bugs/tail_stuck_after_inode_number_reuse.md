# Tail stuck after inode number reuse

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** A new log on a remote file system was not followed if it had the inode number of the removed one.

**Cause:** Files were compared by inode number, which a server reuses although a client has pinned the file.

**Fix:** Files that are not local are compared by their file handles.

**Test:** `tests/cases/log_following/tail_stuck_after_inode_number_reuse.sh`

# Reopened output truncates other file on shared mount

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** After another host's rotation on a shared file system, `> /dev/stderr` on a descriptor of the old file empties
the new one.

**Cause.** A FUSE file system that works with paths answers `fstat` of the old descriptor with the new file's inode
number, so both files seemed the same.

**Fix.** The version of a pinned file keeps the inode number of its open.

**Test.** `tests/cases/file_writes/reopened_output_truncates_other_file_on_shared_mount.sh`.

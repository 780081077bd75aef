# Rotation with mount on each node loses log

**Found by** a reviewing tester (a model), in a fix for d55b0bcb.

**Symptom.** With a FUSE mount on each node, a late member of `tgfs mv` renamed the job's next log over the rotated one.

**Cause.** Both files had one file handle on that member's mount.

**Fix.** A name change also compares the inode numbers.

**Test.** `tests/cases/name_changes/rotation_with_mount_on_each_node_loses_log.sh`.

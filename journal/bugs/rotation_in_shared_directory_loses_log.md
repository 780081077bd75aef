# Rotation in shared directory loses log

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** `tgfs mv` in a shared directory lost whole rotated logs.

**Cause.** Members raced between their check and their rename, so a second one renamed the new log over the rotated one.

**Fix.** A member of a group changes only the inode that its open found, and checks that while it holds a lock file of
the operation.

**Test.** `tests/cases/name_changes/rotation_in_shared_directory_loses_log.sh`.

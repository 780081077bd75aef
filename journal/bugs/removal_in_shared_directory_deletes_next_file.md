# Removal in shared directory deletes next file

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** 100 `tgfs rm` commands in a directory that eight nodes share deleted 425 later files of that name.

**Cause.** Each member removed whatever had the name.

**Fix.** A member of a group changes only the inode that its open found, and checks that while it holds a lock file of
the operation.

**Test.** `tests/cases/name_changes/removal_in_shared_directory_deletes_next_file.sh`.

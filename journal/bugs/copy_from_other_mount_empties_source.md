# Copy from other mount empties source

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** `cp` from another session's mount emptied its source.

**Cause:** That mount shows another inode number.

**Fix:** The real number is derived from it and the path.

**Test:** `tests/cases/file_writes/copy_from_other_mount_empties_source.sh`

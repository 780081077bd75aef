# Copy from bind mount empties source

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** `cp` to a group emptied its source if that was opened through a bind mount of the mount.

**Cause:** A source on the mount was recognized only by its path.

**Fix:** Its inode number identifies it too.

**Test:** `tests/cases/file_writes/copy_from_bind_mount_empties_source.sh`

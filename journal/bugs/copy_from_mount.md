# Copy from mount

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** It reported a changed source.

**Cause:** As in [mount_modification_time](mount_modification_time.md).

**Fix:** The same.

**Test:** `tests/cases/file_reads/copy_from_mount.sh`

# Tail misses rotation on mount

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** coreutils' `tail -F` missed a rotation.

**Cause:** `st_ino` depended only on the path.

**Fix:** It includes the real file's inode number.

**Test:** `tests/cases/file_reads/tail_misses_rotation_on_mount.sh`

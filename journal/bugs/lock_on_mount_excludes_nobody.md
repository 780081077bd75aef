# Lock on mount excludes nobody

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Several processes held it.

**Cause:** The kernel kept the locks by inode, and each lookup has its own.

**Fix:** Exclusive locks fail with `ENOLCK`, because none could cover other paths and hosts. Cost: `flock FILE` on the
mount fails.

**Test:** `tests/cases/file_writes/lock_on_mount_excludes_nobody.sh`

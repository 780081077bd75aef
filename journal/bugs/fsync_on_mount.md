# Fsync on mount

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** They succeeded and synced nothing.

**Cause:** The mount had no handler, and writes no flag.

**Fix:** `WriteMode::kSync` and `WriteRequest::should_sync`.

**Test:** `tests/cases/file_writes/fsync_on_mount.sh`

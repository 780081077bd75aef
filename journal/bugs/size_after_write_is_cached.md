# Size after write is cached

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** Just after an open, `SEEK_END` missed a confirmed append.

**Cause:** The kernel cached the size of the lookup for 2 ms.

**Fix:** The open invalidates it.

**Test:** `tests/cases/file_writes/size_after_write_is_cached.sh`

# Sequential writes overwrite after pread

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** With reports read by `pread`, each partial `write` overwrote the previous one.

**Cause:** A `pread` was taken to move the file position, which made offset 0 unambiguous.

**Fix:** The mount tells the two calls apart through /proc.

**Test:** `tests/cases/file_writes/sequential_writes_overwrite_after_pread.sh`

# Write at old size after truncation

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** After `ftruncate`, a write at the old size of the largest member failed.

**Cause:** The descriptor still took the sizes for unequal.

**Fix:** A successful truncation records the common size.

**Test:** `tests/cases/file_writes/write_at_old_size_after_truncation.sh`

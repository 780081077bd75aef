# Copy with ftruncate empties source

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** A copy that empties its destination with `ftruncate` emptied its own source.

**Cause:** As for ftruncate_with_missing_node.

**Fix:** The same.

**Test:** `tests/cases/file_writes/copy_with_ftruncate_empties_source.sh`

# Copy with missing node

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The live nodes kept a prefix.

**Cause:** The open truncated although the first write had to fail.

**Fix:** An `O_TRUNC` open of a partial group fails with `EHOSTUNREACH` before it truncates. Cost: such a write needs
an explicit `quorum`, or `tgfs cp`.

**Test:** `tests/cases/file_writes/copy_with_missing_node.sh`

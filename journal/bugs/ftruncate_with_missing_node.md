# Ftruncate with missing node

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** With a node down, `sort -o GROUP` emptied every live member.

**Cause:** Only `O_TRUNC` had the checks.

**Fix:** `ftruncate` to 0 has them too.

**Test:** `tests/cases/file_writes/ftruncate_with_missing_node.sh`

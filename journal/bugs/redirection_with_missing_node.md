# Redirection with missing node

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The live nodes got only the first write.

**Cause:** As in [copy_with_missing_node](copy_with_missing_node.md).

**Fix:** The same refusal of the open.

**Test:** `tests/cases/file_writes/redirection_with_missing_node.sh`

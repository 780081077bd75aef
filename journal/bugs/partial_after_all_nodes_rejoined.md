# Partial after all nodes rejoined

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Results stayed partial.

**Cause:** Restarted servers were not counted, and new nodes changed the checksum.

**Fix:** The record names the nodes. Without a record, the checksum may match with up to two exceptions.

**Test:** `tests/cases/roster/partial_after_all_nodes_rejoined.sh`

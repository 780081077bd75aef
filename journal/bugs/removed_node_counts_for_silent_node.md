# Removed node counts for silent node

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Results were `complete` without the silent node.

**Cause:** Any old node counted toward the lost roster's size.

**Fix:** The record names the nodes. Without a record, the checksum of the names must match.

**Test:** `tests/cases/roster/removed_node_counts_for_silent_node.sh`

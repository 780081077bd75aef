# Removed node returns after recovery

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** A removed node was expected again after a restart of the front end.

**Cause:** The session record was no longer updated once the roster had shrunk to the expected count, and a restore dropped removed entries that had never joined.

**Fix:** Removed nodes count toward the condition for a record, and their entries are restored.

**Test:** `tests/cases/roster/removed_node_returns_after_recovery.sh`

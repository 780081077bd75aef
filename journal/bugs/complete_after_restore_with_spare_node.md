# Complete after restore with spare node

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** A restored copy gave `complete` without a silent spare node.

**Cause:** A spare that replaced a removed node did not exceed the expected count, so no record was written.

**Fix:** As for `removed_node_returns_after_recovery`.

**Test:** `tests/cases/roster/complete_after_restore_with_spare_node.sh`

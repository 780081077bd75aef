# Recovery without roster forgets manual node

**Found by** an independent tester (a model), on fefe657.

**Symptom.** As in upgrade_recovery_forgets_manual_node.md, after the loss of the roster.

**Cause.** The same.

**Fix.** The same.

**Test.** `tests/cases/recovery/recovery_without_roster_forgets_manual_node.sh`.

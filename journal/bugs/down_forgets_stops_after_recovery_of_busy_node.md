# Down forgets stops after recovery of busy node

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** With 384 ranks and a limit of 1,024 descriptors, `down` after a recovery left ranks stopped.

**Cause.** The first scan of the ranks took the last descriptors during [the adoption of the stop
record](down_forgets_stops_beyond_descriptor_limit.md).

**Fix.** The same.

**Test.** `tests/cases/leases/down_forgets_stops_after_recovery_of_busy_node.sh`.

# Concurrent stacks leave ranks stopped

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** On a saturated core, ranks stayed stopped after three sessions had run `tgfs stacks --stop` at once.

**Cause.** Inferred: [a group stop in progress](lease_during_group_stop_never_ends.md) counted as running while the main thread
waited for a CPU.

**Fix.** The same. The tester's case, which takes 55 s, then passed.

**Test.** `tests/cases/leases/lease_during_group_stop_never_ends.sh`.

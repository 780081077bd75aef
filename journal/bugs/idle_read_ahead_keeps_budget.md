# Idle read ahead keeps budget

**Found by** an independent tester (a model), on fefe657.

**Symptom.** Idle descriptors of large files made other clients' reads fail with `ENOMEM`.

**Cause.** Only a descriptor's own next read released its expired read-ahead buffer.

**Fix.** Each call with a path, and each read or write of members, first releases all expired buffers.

**Test.** `tests/cases/budgets/idle_read_ahead_keeps_budget.sh`.

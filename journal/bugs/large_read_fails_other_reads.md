# A read of many files made other reads fail

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A fifth of another client's stack reads failed with `ENOMEM`.

**Cause:** Each file had its own small reservation, and those could use the whole budget.

**Fix:** See `hung_export_takes_node_budget.md`.

**Test:** `tests/cases/budgets/large_read_fails_other_reads.sh`.

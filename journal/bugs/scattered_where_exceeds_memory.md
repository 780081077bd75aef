# Pending opens were outside the budget

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** 32 opens with a scattered `where` took the front end to 500 MiB.

**Cause:** Nothing counted the names that an open had collected.

**Fix:** An open reserves twice their size, and drops them and fails with `ENOMEM` if that is refused.

**Test:** `tests/cases/budgets/scattered_where_exceeds_memory.sh`.

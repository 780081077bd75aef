# The rows of `top` were outside the budget

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** 64 pending reads took the front end to 398 MiB.

**Cause:** The collector reported no memory.

**Fix:** It counts its rows.

**Test:** `tests/cases/budgets/top_exceeds_memory.sh`.

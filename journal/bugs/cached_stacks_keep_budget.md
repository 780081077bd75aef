# Cached stacks kept the node's budget

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Reads failed with `ENOMEM` although no file was open.

**Cause:** A cached stack was an ordinary reservation.

**Fix:** It is a cache of the budget, which evicts it when a reservation needs the memory.

**Test:** `tests/cases/budgets/cached_stacks_keep_budget.sh`.

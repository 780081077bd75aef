# `concat` listed its members outside the budget

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** One read took the front end to 541 MiB.

**Cause:** The rendering first made a list of all names, to sort it.

**Fix:** Members that are in order need no list. Any other list is reserved first.

**Test:** `tests/cases/budgets/concat_exceeds_memory.sh`.

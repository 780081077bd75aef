# Cached regular expressions were outside the budget

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** They kept 200 MiB after their groups were closed.

**Cause:** Each daemon cached 16 filters, whatever their programs' size.

**Fix:** A program counts toward the budget. The cache keeps four filters with expressions, and a large one only until the
next is created. RE2's own cache of states, up to 8 MiB for an expression in use, is still not counted.

**Test:** `tests/cases/budgets/cached_regular_expressions.sh`.

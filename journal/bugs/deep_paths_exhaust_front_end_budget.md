# Inodes of deep paths filled the budget

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Reads failed with `ENOMEM` although no file was open.

**Cause:** An eviction removed only the leaves of the inode tree.

**Fix:** A directory becomes a candidate when its last child is evicted.

**Test:** `tests/cases/budgets/deep_paths_exhaust_front_end_budget.sh`.

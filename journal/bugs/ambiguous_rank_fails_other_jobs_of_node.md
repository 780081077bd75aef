# Ambiguous rank fails other jobs of node

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** `jobs/@all/0` lost a node's healthy jobs if rank 0 of one was ambiguous.

**Cause.** The error of a literal component failed the whole node.

**Fix.** It makes only the selected name undecided.

**Test.** `tests/cases/selection/ambiguous_rank_fails_other_jobs_of_node.sh`.

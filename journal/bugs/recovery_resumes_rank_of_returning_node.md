# Recovery resumes rank of returning node

**Found by** an independent tester (a model), on fefe657.

**Symptom.** A stopped rank resumes if its silent node server returns just as a recovery admits the successor.

**Cause.** Probably, the refused predecessor resumes its processes and exits before the successor has read its admission and killed it.

**Fix.** None was attempted. A kill before the admission would leave the node without a server if the successor cannot join.

**Test.** `tests/cases/recovery/recovery_resumes_rank_of_returning_node.sh`, an expected failure.

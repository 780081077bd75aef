# Wait graph with rank subset

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Rank 2 was shown waiting for rank 0.

**Cause.** Relative peers wrapped at the highest observed rank.

**Fix.** They wrap at the size of the world.

**Test.** `tests/cases/suspects/wait_graph_with_rank_subset.sh`.

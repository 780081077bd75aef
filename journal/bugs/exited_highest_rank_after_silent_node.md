# One missed node erased a job's size

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** `@all` was `complete` with 2 of 4 ranks.

**Cause:** Each open replaced the known run IDs with those that it saw, so the job later seemed to be a new run.

**Fix:** The IDs of one run accumulate. An open that misses nodes keeps earlier runs, which a later open may join with it.

**Test:** `tests/cases/selection/exited_highest_rank_after_silent_node.sh`.

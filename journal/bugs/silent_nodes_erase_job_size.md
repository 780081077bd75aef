# Silent nodes erased a job's size

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** Reads were `complete` without an exited rank, after two nodes had been silent in turn.

**Cause:** See `exited_highest_rank_after_silent_node.md`.

**Fix:** The same.

**Test:** `tests/cases/selection/silent_nodes_erase_job_size.sh`.

# Slurm states after run block down

**Found by** a review of the launchers against their schedulers' sources (a model), on d55b0bcb.

**Symptom.** In the states `STAGE_OUT` and `EXPEDITING`, a job counted as active, so `down` kept the state.

**Cause.** These flags replace the final state in squeue's output (`job_state_string`).

**Fix.** Both count as the end of a run.

**Test.** `tests/e2e/hosts/test_scheduler_launch.py`.

# Watch outlasts mpirun job in slurm session

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** Outside the allocation, `watch` of an mpirun job did not end with its Slurm job, and took a requeue for its end.

**Cause.** The Slurm job came only from `--slurm-job`, a step's name or `SLURM_JOB_ID`.

**Fix.** It also comes from the session's plan or from `JOB`, if that ID is an alias of a visible job and Slurm runs it.

**Test.** `tests/cases/missed_hangs/watch_outlasts_mpirun_job_in_slurm_session.sh`, `tests/cases/missed_hangs/watch_takes_requeue_of_mpirun_job_for_end.sh`.

# Squeue variable hides job

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With `SQUEUE_PARTITION` set to another partition, `up --slurm-job` cannot find the running job.

**Cause.** `tgfs/launch/srun_launcher.cpp` passes the user's `SQUEUE_*` variables to squeue.

**Fix.** squeue runs without the variables that are its options, as srun does.

**Test.** `tests/cases/launch/squeue_variable_hides_job.sh`.

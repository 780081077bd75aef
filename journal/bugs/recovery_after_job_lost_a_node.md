# Recovery after job lost a node

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After Slurm had taken a node out of the job, `up` with the same options refused the recovery and named `--hosts`.

**Cause.** The job's current nodes were compared with the saved hosts.

**Fix.** Without `--hosts` or `--hostfile`, a subset of the saved hosts is no change.

**Test.** `tests/cases/recovery/recovery_after_job_lost_a_node.sh`.

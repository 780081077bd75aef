# Down after job lost a node

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After Slurm had taken a node out of the job, `down` cleaned no host.

**Cause.** srun refuses a whole step that names a node outside the job.

**Fix.** `down` logs in only to the job's current nodes. The others count as ended.

**Test.** `tests/cases/recovery/down_after_job_lost_a_node.sh`.

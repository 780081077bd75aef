# Recovery with other slurm job

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `up` with another `--slurm-job` or `--key-file` exits with 0, but keeps the old job or key.

**Cause.** `tgfs/launch/session_start.cpp` `can_continue` compares neither `remote` nor the key.

**Fix.** `up` compares each given option and the key with the saved ones, and names the differences.

**Test.** `tests/cases/recovery/recovery_with_other_slurm_job.sh`.

# Reboot of primary ends slurm step

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** An orderly shutdown of the primary's host ended all node servers of `--slurm-job --standby`.

**Cause.** srun cancels its step at SIGTERM.

**Fix.** With a standby, `up` kills srun and its child after the launch, as a power loss would.

**Test.** `tests/cases/takeover/reboot_of_primary_ends_slurm_step.sh`.

# Remote watch ends after first slurm step

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** Through `--connect ssh://`, `watch` exited with 0 after the first step of the session's Slurm job.

**Cause.** It read the session's Slurm job from a local directory, and ran `squeue` on the client's host.

**Fix.** `SlurmClient` asks each question on the session's host. If that login fails, `watch` follows all steps of the
ranks' Slurm job, and ends with 1 unless Slurm answers later.

**Test.** `tests/cases/first_failure/remote_watch_ends_after_first_slurm_step.sh`.

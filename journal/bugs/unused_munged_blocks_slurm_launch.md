# Unused munged blocks slurm launch

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `up --slurm-job` failed on a cluster without MUNGE whose login host runs a munged. 5760c04 worked.

**Cause.** The step's secret was a credential whenever `munge` worked on the login host.

**Fix.** If a host cannot decode it, and Slurm's `AuthType` is not MUNGE, a new step gets the plain secret.

**Test.** `tests/cases/launch/unused_munged_blocks_slurm_launch.sh`.

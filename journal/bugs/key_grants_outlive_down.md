# Key grants outlive down

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** After `up --slurm-job` is killed, `down` leaves `key_grants` with the launcher's private key.

**Cause.** `tgfs/launch/srun_launcher.cpp` only the launcher removes the file.

**Fix.** The file is part of the saved state, which `clear_state` removes.

**Test.** `tests/cases/permissions/key_grants_outlive_down.sh`.

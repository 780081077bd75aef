# Equal key in other PID namespace

**Found by** a CI run, in `tests/cases/recovery/recovery_after_end_of_slurm_step.sh`.

**Symptom.** One of three ranks stayed stopped after `tgfs down`, in 8 of 60 runs.

**Cause.** A process stays stopped while another stop record in `/tmp` has its key, which is its PID and start tick. Ranks in
different PID namespaces that share `/tmp` can have equal keys, as they had in all 8 runs.

**Fix.** A record names its writer's PID namespace, and node servers in other namespaces neither count nor clear its keys.

**Test.** `StopRecordTest.IgnoresAnEqualKeyFromAnotherPidNamespace`.

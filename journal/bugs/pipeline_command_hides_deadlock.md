# Pipeline command hides deadlock

**Found by** a reviewing tester (a model), in a fix for d55b0bcb.

**Symptom.** A deadlock of ranks that were started as `./program | tee log` had no verdict `hung`.

**Cause.** `tee` is in the rank's process group, so it counted as a command that the rank had left.

**Fix.** A child of the shell that has started the group is no orphan.

**Test.** `tests/cases/verdict_evidence/pipeline_command_hides_deadlock.sh`.

# Other command of launch script is progress

**Found by** a reviewing tester (a model), in a fix for d55b0bcb.

**Symptom.** A deadlocked job was `progressing` beside a computation that its launch script had left.

**Cause.** Each adopted process of a rank's process group counted as the rank's work.

**Fix.** It does only if a rank or its wrapper leads the group. Otherwise it can make a stall `undetermined`. See [the
design](../ambiguous-evidence.md).

**Test.** `tests/cases/verdict_evidence/other_command_of_launch_script_is_progress.sh`.

# Verbose ssh hides cause

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With `LogLevel VERBOSE`, `up` reports ssh's transfer statistics instead of the cause of a host's failure.

**Cause.** `tgfs/launch/ssh_launcher.cpp` keeps only the last line of ssh's output.

**Fix.** The launcher skips ssh's debug lines and transfer statistics.

**Test.** `tests/cases/launch/verbose_ssh_hides_cause.sh`.

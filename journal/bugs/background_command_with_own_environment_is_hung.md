# Background command with own environment is hung

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A rank was `hung` while it read the output of a computing background command without its variables.

**Cause.** Only the rank's variables identified its orphans.

**Fix.** An orphan also belongs to the rank if its standard output is one of the rank's own pipes. One that has neither
is still unseen.

**Test.** `tests/cases/false_hung/background_command_with_own_environment_is_hung.sh`.

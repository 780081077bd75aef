# Script awaits earlier background command

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** A rank's script that waits for a background command that it started earlier is `hung`.

**Cause.** Orphans older than the process that stands for the rank are skipped.

**Fix.** None attempted yet.

**Test.** `tests/cases/false_hung/script_awaits_earlier_background_command.sh`, an expected failure.

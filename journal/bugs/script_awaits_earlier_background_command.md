# Script awaits earlier background command

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** A rank's script that waits for a background command that it started earlier is `hung`.

**Cause.** Orphans older than the process that stands for the rank are skipped.

**Fix.** Orphans count from the start of the rank's outermost wrapper. The earlier ones have `uncertain_origin`: they may
be daemons of the script, so they never prove progress and are never the cause. Cost: a loop or a wait for I/O beside such
an active monitor is now `undetermined`.

**Test.** `tests/cases/false_hung/script_awaits_earlier_background_command.sh`.

# Long timeout command hides loop

**Found by** an independent tester (a model), on e07e751.

**Symptom.** An endless loop below a script's `timeout 24h` was `undetermined`.

**Cause.** Since 3c91fc6 every timer of such a wrapper counted.

**Fix.** It does not count while more than an hour of the duration in its arguments is left.

**Test.** `tests/cases/missed_hangs/long_timeout_command_hides_loop.sh`.

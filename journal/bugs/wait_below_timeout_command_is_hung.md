# Wait below timeout command is hung

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A rank was `hung` in the step `timeout 7 listener` of its script.

**Cause.** The timers of wrappers were not observed.

**Fix.** A wrapper with a POSIX timer below another wrapper counts as a background command of uncertain origin. Cost: a
loop or a wait for I/O in the last hour of a script's `timeout` is now `undetermined`. With `exec timeout` it stays
`hung`.

**Test.** `tests/cases/false_hung/wait_below_timeout_command_is_hung.sh`.

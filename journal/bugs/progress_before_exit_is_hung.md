# Progress before exit is hung

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** A job was `hung` although a rank computed during most of the observation and then exited.

**Cause.** A rank's exit discards its evidence, and it counted as exited for the whole observation.

**Fix.** An exit after the first sample makes the verdict `undetermined`, except beside a deadlock of mutexes.

**Test.** `tests/cases/false_hung/progress_before_exit_is_hung.sh`.

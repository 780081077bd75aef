# Local of realigned frame

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** Locals of a clang function that realigns its stack after an early return were wrong beside pushed
arguments.

**Cause.** The frame did not exist at the end of the prologue.

**Fix.** The machine code after the realignment gives its size. Otherwise they are `<unavailable>`.

**Test.** `tests/cases/values/local_of_realigned_frame.sh`.

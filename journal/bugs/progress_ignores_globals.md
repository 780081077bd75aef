# Progress ignores globals

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `progress` had `state_changed: false` for a rank whose state is in global variables.

**Cause.** Two samples compare only the frames, and equal frames counted as an equal state.

**Fix.** A native thread that ran and repeated its frames gives `unknown`.

**Test.** `tests/cases/values/progress_ignores_globals.sh`.

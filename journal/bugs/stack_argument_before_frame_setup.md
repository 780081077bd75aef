# Stack argument before frame setup

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A stack argument of a clang function was wrong before a late prologue.

**Cause.** Its location assumes the whole frame.

**Fix.** [That of the locals](local_of_shrink_wrapped_function.md) marks it `<unavailable>` there.

**Test.** `tests/cases/values/stack_argument_before_frame_setup.sh`.

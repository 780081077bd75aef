# Local of shrink wrapped function

**Found by** the developer (a model) who fixed [the general case](local_beside_stack_arguments.md).

**Symptom.** In a clang function that sets up its frame on only some paths, locals showed their neighbors' words during
a call with stack arguments.

**Cause.** Its line table ends the prologue before the frame exists, so the pushed size was unknown.

**Fix.** The frame's size is taken from the first row of call frame information that saves registers, or else from the
first with an aligned stack. Before that row, stack variables are `<unavailable>`.

**Test.** `tests/cases/values/local_of_shrink_wrapped_function.sh`.

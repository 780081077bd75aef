# Local beside stack arguments

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** With `clang -O2`, locals showed their neighbors' words during a call with arguments on the stack.

**Cause.** Clang's frame base is the stack pointer, and its offsets ignore the pushes.

**Fix.** The call frame information at the address is compared with that at the end of the prologue. Pushed arguments
are subtracted, and a removed frame gives `<unavailable>`. A function that sets up its frame on only some paths has
[its own fix](local_of_shrink_wrapped_function.md).

**Test.** `tests/cases/values/local_beside_stack_arguments.sh`.

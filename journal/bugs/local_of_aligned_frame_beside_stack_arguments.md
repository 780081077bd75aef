# Local of aligned frame beside stack arguments

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** In a clang function with a realigned frame, locals showed their neighbors' words during a call with stack
arguments.

**Cause.** They are relative to the stack pointer, and the call frame information describes only the frame pointer.

**Fix.** The pushed size is derived from the machine code.

**Test.** `tests/cases/values/local_of_aligned_frame_beside_stack_arguments.sh`.

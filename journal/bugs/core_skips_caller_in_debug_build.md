# Core skips caller in debug build

**Found by** a reviewing tester (a model), in a fix for d55b0bcb.

**Symptom.** gdb's backtrace of a sleeping thread in `core` lacked the callers of a function with a variable-length
array.

**Cause.** The core got a frame pointer only from a frame whose caller was proven.

**Fix.** It gets the frame pointer that the unwinder has used, also for an inferred caller.

**Test.** `tests/cases/process_values/core_skips_caller_in_debug_build.sh` and `core_lacks_callers_of_variable_frame.sh`

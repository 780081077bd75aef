# Crash of two threads is not held

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** Two simultaneous faults killed a rank that had `libtgfs-crash.so` before the hold.

**Cause.** `SA_RESETHAND` gave the second fault the default action.

**Fix.** The handler removes itself only after the breakpoint.

**Test.** `tests/cases/breakpoints/crash_of_two_threads_is_not_held.sh`.

# Read interrupts call on aarch64

**Found by** a developer (a model), as a known bug of fefe657.

**Symptom.** On aarch64 without perf events, a call that starts at the instant of a read can fail with `EINTR`. This is from reading the code.

**Cause.** The result has replaced the call's first argument by the time of the stop, so the tracer cannot restart it.

**Fix in 0.4.0.** None. ptrace does not show the kernel's copy of that argument, and a restart with a guessed one would be worse than `EINTR`.

**Since then.** See [completing calls](../completing-calls.md).

**Test.** `tests/e2e/safety/test_interrupted_calls.py` that passes on x86-64 and was not run on aarch64.

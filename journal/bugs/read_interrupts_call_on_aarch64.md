# Read interrupts call on aarch64

**Found by** a developer (a model), as a known bug of fefe657.

**Symptom.** On aarch64 without perf events, a call that starts at the instant of a read can fail with `EINTR`. This is from reading the code.

**Cause.** The result has replaced the call's first argument by the time of the stop, so the tracer cannot restart it.

**Fix.** None. ptrace does not show the kernel's copy of that argument, and a restart with a guessed one would be worse than `EINTR`.

**Test.** `tests/cases/read_effects/read_interrupts_call_on_aarch64.sh`, an expected failure that passes on x86-64 and was not run on aarch64.

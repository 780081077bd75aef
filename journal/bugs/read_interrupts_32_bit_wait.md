# Read interrupts 32 bit wait

**Found by** an independent tester (a model), on fefe657.

**Symptom.** Without perf events, a read made a 32-bit rank's `epoll_wait` fail with `EINTR`.

**Cause.** The tracer looked up the call among the 64-bit numbers.

**Fix.** It has a table of the 32-bit ones.

**Test.** `tests/cases/read_effects/read_interrupts_32_bit_wait.sh`.

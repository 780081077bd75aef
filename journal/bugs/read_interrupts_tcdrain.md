# Read interrupts tcdrain

**Found by** an independent tester (a model), on fefe657.

**Symptom.** Without perf events, a read made `tcdrain` fail with `EINTR`.

**Cause.** That `ioctl` was not among the calls that the tracer restarts.

**Fix.** The tracer restarts it.

**Test.** `tests/e2e/safety/test_interrupted_calls.py`.

# Counting poller is undetermined

**Found by** `make test`, once, on 9f20c05.

**Symptom.** With Open MPI, a rank that counts its calls of `MPI_Test` "runs without clear progress", so the hang is `undetermined`.

**Cause.** The diagnosis's own breakpoints. On 45240b1, 41 of 814 observations of such a rank had `memory_change: other`, always from the fourth read on, just after
the breakpoints were set. With `perf_event_open` refused, 0 of 451 had. The probable path was not traced: the delay of a breakpoint at the call's return address draws the samples of
one round out of the call, which `ComputationDetector` takes for a computation.

**Fix.** 085f98db sets no breakpoints, and the job is `stalled`. None of 542 observations took the rank for busy or advancing.

**Test.** The scenario `tested_request` in `tests/e2e/diagnosis/test_scenarios.py`.

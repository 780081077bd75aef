# Counting poller is undetermined

**Found by** `make test`, once, on 9f20c05.

**Symptom.** With Open MPI, a rank that counts its calls of `MPI_Test` "runs without clear progress", so the hang is `undetermined`.

**Cause.** Not confirmed. Most samples of one round may have been in the loop's own code, which `ComputationDetector` and
`has_computed_before_poll_` take for a computation between polls.

**Fix.** None was attempted.

**Test.** The scenario `tested_request` in `tests/e2e/diagnosis/test_scenarios.py`, where that summary is an expected failure.

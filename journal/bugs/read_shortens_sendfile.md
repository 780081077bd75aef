# Read shortens sendfile

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** Without perf events, a read makes `sendfile` return a short count.

**Cause.** The call ends at a pending interrupt, and is not recognized as a possible transfer.

**Fix.** None.

**Test.** `tests/cases/read_effects/read_shortens_sendfile.sh`, an expected failure.

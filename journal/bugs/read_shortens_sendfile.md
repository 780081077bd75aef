# Read shortens sendfile

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** Without perf events, a read makes `sendfile` return a short count.

**Cause.** The call ends at a pending interrupt, and is not recognized as a possible transfer.

**Fix in 0.4.0.** None. /proc counts such a call exactly as one `read` and one `write` of a file, so refusing the interrupt would cost the
stack of every rank that reads and writes files without a sleep. Repeating the call would write bytes twice.

**Since then.** See [completing calls](../completing-calls.md).

**Test.** `tests/e2e/safety/test_interrupted_calls.py`.

# Read crashes rank in getrandom

**Found by** an independent tester (a model), on fefe657.

**Symptom.** Without perf events, concurrent reads killed a rank that calls `getrandom` with SIGSEGV.

**Cause.** After a stop, the kernel prepares the restart: it moves `rip` back and puts the call's number in `rax`. A second stop
before the return to user mode took that number for a short count, and `rip` moved back again.

**Fix.** A result that equals the call's number is no finished call. A pending signal shortens these calls only to whole pages.

**Test.** `tests/e2e/safety/test_interrupted_calls.py`.

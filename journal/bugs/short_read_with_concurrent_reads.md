# Short read with concurrent reads

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** Without perf events, concurrent reads interrupted a rank that made a transfer every 20 ms.

**Cause.** The shortcut for threads that only compute ignored a transfer that another read had noticed.

**Fix.** It asks `TransferHistory`. Writes to a standard stream that do not sleep, and a device that is opened for each read, have [their own fix](short_send_on_standard_output.md).

**Test.** `tests/e2e/safety/test_interrupted_calls.py`.

# Short write without perf events

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Without perf events, with all signals blocked, or just after a sleep, a read shortened a blocking `write`, or a `read` of `/dev/urandom`.

**Cause.** PTRACE_INTERRUPT followed 3 ms of computation, or a check that the thread could outrun.

**Fix.** `TransferHistory` forbids an interrupt for 1 s and 20 ms of CPU time after a possible transfer. A first version required a sleep, but a write does not sleep while its reader keeps up. Cost: such a thread is read in its sleep, or fails with `ETIMEDOUT`.

**Test.** `tests/e2e/safety/test_interrupted_calls.py`, `tests/cases/read_effects/short_write_with_blocked_signals.sh`, `tests/e2e/safety/test_interrupted_calls.py`.

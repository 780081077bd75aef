# Short send on standard output

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** Without perf events, a read shortens a blocking `send` on the descriptors 0 to 2.

**Cause.** `TransferHistory` skips them, because launchers make them sockets.

**Fix.** A standard stream counts once the thread was seen in a `send` or `recv` on one, and for a `write` above the capacity of a pipe. Such a write need not sleep if its reader preempts it. Counting the streams always would cost the stacks of every rank that prints.

On x86-64, the tracer also restarts a shortened `getrandom` or read of `/dev/urandom` or `/dev/zero`, whose bytes can be read again.

**Test.** `tests/e2e/safety/test_interrupted_calls.py`.

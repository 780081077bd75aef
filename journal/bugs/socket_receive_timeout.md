# Socket receive timeout

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Waits with a timeout of 12 s were `hung`.

**Cause.** A timeout that tgfs did not read counted as absent.

**Fix.** The socket's timeout is read through `pidfd_getfd`, and more calls have known timeouts. An unknown
interruptible call, a POSIX timer, and a caught or awaited SIGALRM are a possible deadline outside communication calls.
Cost: such hangs, and before Linux 5.6 those in a blocking socket call, are `undetermined`.

**Test.** `tests/cases/false_hung/socket_receive_timeout.sh`.

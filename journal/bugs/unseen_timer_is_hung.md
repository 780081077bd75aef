# Unseen timer is hung

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** A loop that `ITIMER_VIRTUAL` ends, and a mutex that a `SIGEV_THREAD` timer unlocks, were `hung`.

**Cause.** Only a handler of SIGALRM counted as a timer, and no timer counted for a mutex.

**Fix.** A handler of SIGVTALRM or SIGPROF is a possible deadline of a loop, and a possible timer is one of a mutex that
its owner locks again. Cost: such hangs are `undetermined`.

**Test.** `tests/cases/false_hung/unseen_timer_is_hung.sh`.

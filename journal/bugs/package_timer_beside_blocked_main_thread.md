# Package timer beside blocked main thread

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** A rank that waits for I/O, a child or a collective is `hung` beside a sleeping thread of an installed
Python package that will end the wait.

**Cause.** The timers of a package's threads count only if the main thread waits for its own threads or for a message.

**Fix.** Beside I/O or a child, the first timer of any thread must expire before the verdict. A hang beside a monitor
thread has the same evidence, so it is `hung` only after that thread's period. A package's thread that wakes
periodically, or whose rank is in a collective, is still ignored: otherwise no job with a progress bar would ever be
`hung`.

**Test.** `tests/cases/false_hung/package_timer_beside_blocked_main_thread.sh`.

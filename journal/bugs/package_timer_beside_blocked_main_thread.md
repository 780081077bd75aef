# Package timer beside blocked main thread

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** A rank that waits for I/O, a child or a collective is `hung` beside a sleeping thread of an installed
Python package that will end the wait.

**Cause.** The timers of a package's threads count only if the main thread waits for its own threads or for a message.

**Fix.** None. The evidence equals that of the monitor threads of progress bars and telemetry, beside which every real
hang in a collective would wait for their timers.

**Test.** `tests/cases/false_hung/package_timer_beside_blocked_main_thread.sh`, an expected failure.

# Periodic daemon thread of package

**Found by** the developer (a model), on e8f647c.

**Symptom.** A rank was `hung` while a package's daemon thread counted the sleeps before it ended the rank's wait.

**Cause.** Such threads were ignored, so that a progress bar's monitor hides no hang.

**Fix.** The thread counts if one of its variables holds no time and has changed in only one direction. Cost: a hang
outside a communication call is `undetermined` beside a package's thread that counts. Not fixed: a thread that only
compares the time with a deadline has the same variables as that monitor, which compares it with the last refresh. Only
its future action differs. The last test shows that, as an expected failure.

**Test.** `tests/cases/false_hung/periodic_daemon_thread_of_package.sh`,
`tests/cases/missed_hangs/hang_beside_monitor_thread_of_package.sh`,
`tests/cases/false_hung/daemon_thread_of_package_polls_clock.sh`.

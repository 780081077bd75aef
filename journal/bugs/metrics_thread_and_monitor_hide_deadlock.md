# Metrics thread and monitor hide deadlock

**Found by** an independent tester (a model), on fefe657.

**Symptom.** A deadlock is `undetermined` if its ranks have both a background monitor and a thread that awaits a server
outside the job.

**Cause.** Since db14ecd, any outside socket of such a thread lets background commands count.

**Fix.** None. A command that works and then notifies the thread through that server has the same evidence. The test is
an expected failure.

**Test.** `tests/cases/missed_hangs/metrics_thread_and_monitor_hide_deadlock.sh`.

# Signal thread and monitor hide deadlock

**Found by** an independent tester (a model), on e07e751.

**Symptom.** An MPI deadlock beside a thread in `sigwait` and a monitor was `undetermined`.

**Cause.** Since 3c91fc6 any outside wait of another thread made background commands count.

**Fix.** Only its wait for a pipe, file or file lock does.

**Test.** `tests/cases/missed_hangs/signal_thread_and_monitor_hide_deadlock.sh`.

# Package timers are ignored

**Found by** the developer (a model), on e8f647c.

**Symptom.** A job is `hung` although an installed package will end its wait: at a deadline between renewed waits for a
child, from a thread that wakes periodically, or with a communication timeout above 4 minutes.

**Cause.** The evidence equals that of a hang in a DataLoader, beside a progress bar's monitor, or in PyTorch's
rendezvous.

**Fix.** A renewed wait has a possible deadline if the package's waiting function, or a direct caller in that package,
names a clock; a DataLoader's do not. A package's thread counts as the program's if it is no daemon, because the program
awaits it at its exit. A long timeout is a guard only if PyTorch itself makes the call. Cost: hangs with that evidence are
now `undetermined`. Not fixed: a periodic daemon thread has the evidence of a progress bar's monitor, which most training
jobs have. Counting every renewed wait kept `watch` from reporting any job with DataLoader workers
(watch_misses_deadlocked_data_loader.md).

**Test.** `tests/cases/false_hung/package_with_own_deadline.sh`, `tests/cases/false_hung/periodic_package_thread.sh`,
`tests/cases/false_hung/package_call_with_long_timeout.sh`.
periodic_daemon_thread_of_package.md continues with daemon threads.

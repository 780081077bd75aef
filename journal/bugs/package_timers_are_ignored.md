# Package timers are ignored

**Found by** the developer (a model), on e8f647c.

**Symptom.** A job is `hung` although an installed package will end its wait: at a deadline between renewed waits for a
child, from a thread that wakes periodically, or with a communication timeout above 4 minutes.

**Cause.** The evidence equals that of a hang in a DataLoader, beside a progress bar's monitor, or in PyTorch's
rendezvous.

**Fix.** None. Counting the renewed waits kept `watch` from reporting any job with DataLoader workers
(watch_misses_deadlocked_data_loader.md). The other two would have the same kind of cost, and were not built.

**Test.** `tests/cases/false_hung/package_with_own_deadline.sh`, `tests/cases/false_hung/periodic_package_thread.sh`,
`tests/cases/false_hung/package_call_with_long_timeout.sh`, all expected failures.

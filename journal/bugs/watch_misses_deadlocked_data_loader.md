# Watch misses deadlocked data loader

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** `watch` never reported a hang of a rank with DataLoader workers.

**Cause.** A renewed wait needed the proof of a loop, which did not end in 12 further samples. The standard library
keeps each new deadline on the heap, so the memory does not recur.

**Fix.** A package that renews a wait of over 1 s for a pipe or socket of its parent or child, uses almost no CPU time,
moves no data and keeps its frames' variables needs no proof of the memory. Cost: if such a package gives up at its own
deadline, it is `hung` also after a renewal (package_timers_are_ignored.md).

**Test.** `tests/cases/missed_hangs/watch_misses_deadlocked_data_loader.sh`,
`tests/cases/missed_hangs/idle_data_loader_worker_hides_hang.sh`.

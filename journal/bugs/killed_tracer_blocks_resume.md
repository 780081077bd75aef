# Killed tracer blocks resume

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After SIGKILL of many `tgfs-tracer` processes, `stop_for` blocks, and so does a later `resume` of that rank.

**Cause.** A tracer shares the node server's memory, and died while it held the mutex of `ThreadRecords`.

**Fix.** A tracer no longer allocates or frees memory, and its only mutex is one that its parent thread releases after its exit.
A preloaded library saw no call of `malloc`, `free` or `pthread_mutex_lock` in a tracer. After 8,983 kills in 25 s, reads and
commands were complete. A kill at the return of an `openat` leaks that descriptor.

An earlier change only moved a system call out of the mutex: 2 of 8 runs then failed, instead of 4 of 4.

**Test.** `tests/cases/leases/killed_tracer_blocks_resume.sh`.

# Killed tracer blocks resume

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After SIGKILL of many `tgfs-tracer` processes, `stop_for` blocks, and so does a later `resume` of that rank.

**Cause.** A tracer shares the node server's memory, and died while it held the mutex of `ThreadRecords`.

**Fix.** Partial. The tracer no longer sets a wake-up mark, which is a system call, under a mutex. With kills for 5 s, 2 of 8 runs
then failed, instead of 4 of 4. Recovering the mutex would leave those of `malloc`, and ending the node server after each such
kill would lose the node also when no lock was held.

**Test.** `tests/cases/leases/killed_tracer_blocks_resume.sh`.

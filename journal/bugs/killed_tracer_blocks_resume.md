# Killed tracer blocks resume

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After SIGKILL of many `tgfs-tracer` processes, `stop_for` blocks, and so does a later `resume` of that rank.

**Cause.** A tracer shares the node server's memory, and died while it held the mutex of `ThreadRecords`.

**Fix.** None. Recovering that mutex would leave those of `malloc`. Ending the node server after each such kill would lose the
node also when no lock was held. Neither was built.

**Test.** `tests/cases/leases/killed_tracer_blocks_resume.sh`.

# Slow flush is hung

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Once in 20 runs, a `close` that flushed 2 MiB/s was `hung`.

**Cause.** One call can wait for the writeback of a whole file without waking, and no counter of the process shows that.

**Fix.** While a thread is in `close` or a call of the `sync` family, writeback on the node makes its moved data
unknown. Cost: a flush that hangs is `undetermined` while other processes write to another file system.

**Test.** `ThreadTrackerTest.WritebackDuringAFlushExcludesAProof`. The original run was not reproduced.

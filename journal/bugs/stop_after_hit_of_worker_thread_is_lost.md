# Stop after hit of worker thread is lost

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** An `ok` `stop` just after a hit ended with the hold.

**Cause.** Recording the hit erased the row, with the `stop` that had joined.

**Fix.** A row that was confirmed after the time of the hit keeps its holders.

**Test.** `tests/cases/breakpoints/stop_after_hit_of_worker_thread_is_lost.sh`.

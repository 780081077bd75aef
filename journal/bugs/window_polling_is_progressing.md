# Window polling is progressing

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** Ranks that polled a flag with `MPI_Win_lock`, `MPI_Get` and `MPI_Win_unlock` were `progressing`.

**Cause.** Samples in the two calls counted as a completed wait.

**Fix.** A call of a store or a window's lock needs no action of another rank, so repeating it is a poll.

**Test.** `tests/cases/verdict_evidence/window_polling_is_progressing.sh`.

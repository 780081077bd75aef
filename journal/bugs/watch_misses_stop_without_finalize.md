# Watch misses stop without finalize

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** After a rank's exit with 0 and without `MPI_Finalize`, `watch` named only a rank that the launcher had
ended.

**Cause.** An exit with 0 was discarded.

**Fix.** The message names the ranks that exited with 0 within 3 s of the launcher's signal.

**Test.** `tests/cases/first_failure/watch_misses_stop_without_finalize.sh`.

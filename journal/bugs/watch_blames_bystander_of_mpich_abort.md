# Watch blames bystander of mpich abort

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** After `MPI_Abort` under MPICH, `watch` named a random healthy rank.

**Cause.** The earliest timestamp decided, although it only says when a node server noticed the exit.

**Fix.** `FailureTracker` orders two ends only by their arrival or a gap of 5 ms, takes `SIGKILL` for a consequence of
any other failure, and names all candidates of unknown order. `watch` waits 300 ms for such ends.

**Test.** `tests/cases/first_failure/watch_blames_bystander_of_mpich_abort.sh`.

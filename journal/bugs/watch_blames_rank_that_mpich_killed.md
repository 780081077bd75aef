# Watch blames rank that mpich killed

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** In 5 of 24 MPICH crashes, `watch` named a rank that the launcher had killed.

**Cause.** The earliest timestamp decided, although it only says when a node server noticed the exit.

**Fix.** `FailureTracker` orders two ends only by their arrival or a gap of 5 ms, takes `SIGKILL` for a consequence of
any other failure, and names all candidates of unknown order. `watch` waits 300 ms for such ends.

**Test.** `tests/cases/first_failure/watch_blames_rank_that_mpich_killed.sh`.

# Clock skew makes cancellation a failure

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** With one host's clock 1 s behind, a canceled job counted as failed.

**Cause.** The earliest timestamp decided, although it only says when a node server noticed the exit.

**Fix.** `FailureTracker` orders two ends only by their arrival or a gap of 5 ms, takes `SIGKILL` for a consequence of
any other failure, and names all candidates of unknown order. `watch` waits 300 ms for such ends.

**Test.** `tests/cases/first_failure/clock_skew_makes_cancellation_a_failure.sh`.

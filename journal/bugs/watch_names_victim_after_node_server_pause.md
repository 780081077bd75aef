# Watch names victim after node server pause

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** After a pause of the node server, `watch` blamed rank 0, or exited with 0.

**Cause.** The earliest timestamp decided, although it only says when a node server noticed the exit.

**Fix.** `FailureTracker` orders two ends only by their arrival or a gap of 5 ms, takes `SIGKILL` for a consequence of
any other failure, and names all candidates of unknown order. `watch` waits 300 ms for such ends.

**Test.** `tests/cases/first_failure/watch_names_victim_after_node_server_pause.sh`.

# Watch misses failure on paused node

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** `watch` exited with 0, although a rank had failed while its node server was paused.

**Cause.** It closed `events` once the reachable members had exited.

**Fix.** It keeps reading while a member is unreachable.

**Test.** `tests/cases/first_failure/watch_misses_failure_on_paused_node.sh`.

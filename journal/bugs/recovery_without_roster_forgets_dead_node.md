# Recovery without roster forgets dead node

**Found by** an independent tester (a model), on e07e751.

**Symptom.** `down` exited with status 0 and left a rank stopped if its node server had crashed before a recovery without the roster. So it did for a removed node of a running session of 0.3.0.

**Cause.** Such a host seemed never to have joined. The front end of 0.3.0 deletes the list of removed nodes.

**Fix.** A recovery without a roster saves every host as inherited. `down` loads the removed nodes first; that part needs 0.3.0, and has no test.

**Test.** `tests/cases/recovery/recovery_without_roster_forgets_dead_node.sh`.

# Recovery with truncated roster forgets dead node

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `down` exits with status 0 and leaves a rank stopped if its node server has crashed and the recovered roster lacks its join.

**Cause.** The host seems never to have joined, so `down` does not log in to it.

**Fix.** A seal makes a damaged roster count as lost. An older copy equals the roster of a launch with a dead host, so the launch
record names the hosts whose node server started, and `down` logs in to those that the roster shows as never joined.

**Test.** `tests/cases/recovery/recovery_with_truncated_roster_forgets_dead_node.sh` and
`recovery_with_older_roster_forgets_dead_node.sh`.

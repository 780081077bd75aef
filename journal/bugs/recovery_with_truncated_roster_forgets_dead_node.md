# Recovery with truncated roster forgets dead node

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `down` exits with status 0 and leaves a rank stopped if its node server has crashed and the recovered roster lacks its join.

**Cause.** The host seems never to have joined, so `down` does not log in to it.

**Fix.** None was attempted. A join is flushed before its confirmation, so this needs a damaged or older copy of the roster. Such a
copy equals the roster of a launch with a dead host, for which each `down` after a recovery would then wait and stay unfinished.

**Test.** `tests/cases/recovery/recovery_with_truncated_roster_forgets_dead_node.sh`, an expected failure.

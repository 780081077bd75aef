# Plain recovery without roster misses nodes below relays

**Found by** an independent tester (a model), on fefe657.

**Symptom.** After the loss of the roster of a session with relays, a plain `up` failed although all daemons were healthy.

**Cause.** It gave up after 3 s without progress, and a node below a relay needs up to 8 s to join again.

**Fix.** Such a recovery waits for 12 s without progress. With a dead node, it takes that much longer.

**Test.** `tests/cases/recovery/plain_recovery_without_roster_misses_nodes_below_relays.sh`.

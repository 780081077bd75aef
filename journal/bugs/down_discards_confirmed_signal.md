# Down discards confirmed signal

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `down` discarded a confirmed `signal TSTP` whose handler had not run yet.

**Cause.** It sent SIGCONT for the stop that the signal might cause.

**Fix.** None. Omitting the SIGCONT was undone, because [a handler can then stop the rank after the
session](pending_stop_signal_stops_rank_after_down.md).

**Test.** `tests/cases/leases/down_discards_confirmed_signal.sh`.

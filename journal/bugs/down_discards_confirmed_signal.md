# Down discards confirmed signal

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `down` discarded a confirmed `signal TSTP` whose handler had not run yet.

**Cause.** It sent SIGCONT for the stop that the signal might cause.

**Fix.** It sends none to a running process whose handled signal is pending.

**Test.** `tests/cases/leases/down_discards_confirmed_signal.sh`.

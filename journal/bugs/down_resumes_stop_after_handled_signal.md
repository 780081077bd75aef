# Down resumes stop after handled signal

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After `signal TSTP` to a rank with a handler, `down` resumed another program's later stop.

**Cause.** The signal was recorded as a stop, and nothing ended an unconfirmed one.

**Fix.** An ignored signal is not recorded, and a handled one is forgotten if the process still runs 0.7 s after its handler has returned.

**Test.** `tests/cases/leases/down_resumes_stop_after_handled_signal.sh`.

# Accepted stop signal makes lease permanent

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `signal TSTP` during a lease kept a rank stopped that blocks the signal and reads it from a signalfd.

**Cause.** Any stop signal without a handler counted as a `stop`.

**Fix.** One that all threads block counts as a handled one.

**Test.** `tests/cases/leases/accepted_stop_signal_makes_lease_permanent.sh`.

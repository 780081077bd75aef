# Handled signal makes lease end suspension

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After a handled `signal TSTP`, a `release` ended another program's stop.

**Cause.** [The lease took every pending stop signal for its own](stacks_stop_discards_confirmed_signal.md).

**Fix.** The same.

**Test.** `tests/cases/leases/handled_signal_makes_lease_end_suspension.sh`.

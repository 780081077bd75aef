# Ignored stop signal makes lease permanent

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** `signal TTOU` to a rank that ignores it turned its lease into a permanent stop.

**Cause.** Every stop signal counted as `stop`.

**Fix.** For a stopped process that ignores or handles it, it is an ordinary signal.

**Test.** `tests/cases/leases/ignored_stop_signal_makes_lease_permanent.sh`.

# Renew makes stop expire

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A `stop` ended with a lease that a group had added and renewed.

**Cause.** Two fixes conflicted. One made `renew` [set the hold's expiry](watchdog_ends_confirmed_lease_after_pause.md), and the
other kept the leases of a `stop`.

**Fix.** `renew` leaves the expiry of a `stop` unchanged.

**Test.** `tests/cases/leases/renew_makes_stop_expire.sh`.

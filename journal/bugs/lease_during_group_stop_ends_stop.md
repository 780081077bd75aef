# Lease during group stop ends stop

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A lease and its release ended the stop of a confirmed `signal TSTP`.

**Cause.** [A group stop in progress](lease_during_group_stop_never_ends.md) counted as running, so the lease replaced the stop.

**Fix.** The same. The stop is also observed for as long as a thread is in it.

**Test.** `tests/cases/leases/lease_during_group_stop_ends_stop.sh`.

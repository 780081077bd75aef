# Paused session voids debugger lease

**Found by** an independent tester (a model), on f0b00f3.

**Symptom.** A rank runs at a debugger's detach despite a lease, if another session has not yet noticed an earlier `resume`.

**Cause.** The lease joins that session's stale hold.

**Fix.** None was attempted. The two `_at_once` cases do not wait for the node servers, and pass unless those are late.

**Test.** `tests/cases/leases/paused_session_voids_debugger_lease.sh`, `tests/cases/leases/resumed_stop_voids_debugger_lease_at_once.sh`, `tests/cases/leases/down_resumes_external_stop_after_debugger_at_once.sh`, an expected failure.

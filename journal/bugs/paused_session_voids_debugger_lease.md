# Paused session voids debugger lease

**Found by** an independent tester (a model), on f0b00f3.

**Symptom.** A rank runs at a debugger's detach despite a lease, if another session has not yet noticed an earlier `resume`.

**Cause.** The lease joins that session's stale hold.

**Fix.** A pending SIGCONT shows that all earlier stops have ended. The next `stop` or `stop_for` sends its own signal and
starts a new stop, which makes the other holds obsolete.

`down_resumes_external_stop_after_debugger_at_once` stays an expected failure. It needs a second SIGSTOP before the node server has
seen the first one delivered, and /proc does not show who sent a pending signal.

**Test.** `tests/cases/leases/paused_session_voids_debugger_lease.sh`, `tests/cases/leases/resumed_stop_voids_debugger_lease_at_once.sh`, `tests/cases/leases/down_resumes_external_stop_after_debugger_at_once.sh`.

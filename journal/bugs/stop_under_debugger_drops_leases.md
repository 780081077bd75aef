# Stop under debugger drops leases

**Found by** an independent tester (a model), on e07e751.

**Symptom.** After a `stop` under gdb, `renew` of an earlier lease failed.

**Cause.** [An attempted fix](stop_under_debugger_sends_no_signal.md) replaced the stop, and sent a SIGSTOP that stayed pending
after the detach.

**Fix.** It is undone.

**Test.** `tests/cases/leases/stop_under_debugger_drops_leases.sh`.

# Repeated stop under debugger ends suspension

**Found by** an independent tester (a model), on e07e751.

**Symptom.** After a repeated `stop` under gdb, `down` ended another program's stop.

**Cause.** [An attempted fix](stop_under_debugger_sends_no_signal.md) replaced the stop, and sent a SIGSTOP that stayed pending
after the detach.

**Fix.** It is undone.

**Test.** `tests/cases/leases/repeated_stop_under_debugger_ends_suspension.sh`.

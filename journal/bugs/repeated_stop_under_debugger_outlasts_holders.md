# Repeated stop under debugger outlasts holders

**Found by** an independent tester (a model), on e07e751.

**Symptom.** After a repeated `stop` under gdb, a rank stayed stopped when two sessions had ended.

**Cause.** [An attempted fix](stop_under_debugger_sends_no_signal.md) replaced the stop, and sent a SIGSTOP that stayed pending
after the detach.

**Fix.** It is undone.

**Test.** `tests/cases/leases/repeated_stop_under_debugger_outlasts_holders.sh`.

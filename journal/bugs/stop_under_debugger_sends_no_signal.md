# Stop under debugger sends no signal

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A `stop` of a stopped rank that gdb had run since reported "SIGSTOP was sent", but none was pending.

**Cause.** Since [an earlier fix](stop_under_debugger_outlasts_all_holders.md), it joined any stop that preceded the debugger.

**Fix.** Only the message is corrected. Sending the signal unless another session holds the stop was undone: it stayed pending
after the detach, and [left the rank stopped](repeated_stop_under_debugger_outlasts_holders.md).

**Test.** `tests/cases/leases/stop_under_debugger_sends_no_signal.sh`.

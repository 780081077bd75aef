# Down under debugger undoes leave stopped

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** Under gdb, a second session's `down` undid the first one's `--leave-stopped`.

**Cause.** A hold that joined under a debugger was neither confirmed nor observed, and so ignored the pending SIGSTOP.

**Fix.** It is confirmed at once if no SIGSTOP is pending, and observed.

**Test.** `tests/cases/leases/down_under_debugger_undoes_leave_stopped.sh`.

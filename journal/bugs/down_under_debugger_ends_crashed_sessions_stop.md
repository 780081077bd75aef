# Down under debugger ends crashed sessions stop

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** Under gdb, a second session's `stop` and `down` ended the `stop` of a crashed session.

**Cause.** The records of other sessions were read only for a process in the state `T`.

**Fix.** They are also read for a debugged process that is in a group stop.

**Test.** `tests/cases/leases/down_under_debugger_ends_crashed_sessions_stop.sh`.

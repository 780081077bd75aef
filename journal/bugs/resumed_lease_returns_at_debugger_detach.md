# Resumed lease returns at debugger detach

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** A lease that `resume` had ended stopped the rank at gdb's detach.

**Cause.** `resume` kept the leases on another program's stop.

**Fix.** It removes them. Another session's `resume` shows as a new pending SIGCONT, and is missed if one is pending already.

**Test.** `tests/cases/leases/debugger_lease_survives_resume_of_other_session.sh`, `tests/cases/leases/resumed_lease_returns_at_debugger_detach.sh`.

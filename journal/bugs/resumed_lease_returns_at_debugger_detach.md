# Resumed lease returns at debugger detach

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** A lease that `resume` had ended stopped the rank at gdb's detach.

**Cause.** `resume` kept the leases on another program's stop.

**Fix.** It removes them.

**Test.** `tests/cases/leases/resumed_lease_returns_at_debugger_detach.sh`.

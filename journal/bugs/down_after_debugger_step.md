# Down after debugger step

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After gdb had stepped a stopped rank and detached, neither the end of its lease nor `down` resumed it.

**Cause.** `ProcessController::was_resumed` took any change of the main thread for a resume by another program.

**Fix.** The node server polls each stopped process every 10 ms. After a debugger, or a gap in the polls, it reads the thread again.

**Test.** `tests/cases/leases/down_after_debugger_step.sh`, `tests/cases/leases/lease_after_debugger.sh`.

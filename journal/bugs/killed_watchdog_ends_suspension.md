# Killed watchdog ends suspension

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A rank with a lease ran despite another program's SIGSTOP, after its node server and the watchdog were killed
together.

**Cause.** The kernel's SIGCONT for that case was disabled only for the holds of other sessions.

**Fix.** The watchdog also checks every 200 ms for a pending SIGSTOP.

**Test.** `tests/cases/leases/killed_watchdog_ends_suspension.sh`.

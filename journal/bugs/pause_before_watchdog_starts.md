# Pause before watchdog starts

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** A node server that was paused just after its first SIGSTOP kept the ranks stopped beyond their lease.

**Cause.** The watchdog's process started after the signal.

**Fix.** The first lease waits for it.

**Test.** `tests/cases/leases/pause_before_watchdog_starts.sh`.

# Watchdog ends confirmed lease after pause

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After a pause of the node server, ranks ran for which `stop_for 1h` was `ok`.

**Cause.** The watchdog found an earlier lease expired, waited for the lock, and ended the hold that the command had extended
meanwhile.

**Fix.** The watchdog marks the expiry as final with an atomic exchange. A command that comes too late starts a new stop, or fails
if it is `renew`.

**Test.** `LeaseWatchdogTest.KeepsLeaseThatWasExtendedWhileItWaitedForTheLock`.

# Parent keeps connecting to dead daemon

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A parent connected to a dead daemon's port every second, whoever owned it.

**Cause:** Only a new incarnation ended the attempts.

**Fix:** They end 3 s after the first refusal. A daemon that was only behind a firewall joins again, which restarts them.

**Test:** `ProbeTest.NobodyKeepsConnectingToADeadDaemon`

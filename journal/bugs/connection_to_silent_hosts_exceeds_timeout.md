# Connection to silent hosts exceeds timeout

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** Connecting to two silent hosts took up to 16 s instead of 15 s.

**Cause.** Each route had its own 15 s, which a timer checked every 500 ms.

**Fix.** The first link has one deadline, at which the timer fires.

**Test.** `tests/cases/remote_clients/connection_to_silent_hosts_exceeds_timeout.sh`.

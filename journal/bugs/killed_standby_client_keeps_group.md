# Killed standby client keeps group

**Found by** a tester (a model), before a2555a5f.

**Symptom.** A client on the standby's host that was killed while idle, after a takeover or the standby's replacement,
kept its groups for an hour.

**Cause.** It had no connection whose end could show its death, and nobody had its PID.

**Fix.** `StandbyClients` records the PIDs in the supervisor's memory. The standby releases those that exit, and hands
the records on at a takeover.

**Test.** `tests/cases/takeover/killed_standby_client_keeps_group.sh`, and `killed_client_keeps_group_after_takeover.sh`
beside it.

# Hung machine with short timeout

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** With `timeout=500ms`, three reads waited for a hung machine.

**Cause:** No operation gave up a peer before 1 s.

**Fix:** The limit is 3/5 of a short timeout. Seed 1130 showed that this made the node suspect for other clients, so a short operation's verdict now only requests a health check.

**Test:** `tests/cases/deadlines/hung_machine_with_short_timeout.sh`

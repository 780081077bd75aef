# Restarted primary discards standby state

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** A primary that restarted during a cut of its standby began without groups, and the standby adopted that.

**Cause.** It waited for the standby for only 1.5 s.

**Fix.** It becomes a standby, until the other front end answers, its port refuses, or the operator gives it up.

**Test.** `tests/cases/takeover/restarted_primary_discards_standby_state.sh` and `TakeoverTest.NothingConfirmedIsLost`.

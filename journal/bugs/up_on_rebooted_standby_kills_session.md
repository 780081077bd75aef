# Up on rebooted standby kills session

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `up` on a rebooted standby's host replaced every node server of the healthy session.

**Cause.** A standby has no roster, so it started as a primary that had lost its own.

**Fix.** The record names the other front end. Without a roster, `up` starts that one's standby.

**Test.** `tests/cases/session_lifecycle/up_on_rebooted_standby_kills_session.sh`.

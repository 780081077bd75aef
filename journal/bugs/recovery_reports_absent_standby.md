# Recovery reports absent standby

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** After a `down` on the standby's host, `up` printed a standby that did not exist.

**Cause.** The primary's directory kept the ended session, and a recovery started no standby.

**Fix.** Either supervisor clears the directory of an ended session, and each `up` starts a missing standby.

**Test.** `tests/cases/session_lifecycle/recovery_reports_absent_standby.sh`.

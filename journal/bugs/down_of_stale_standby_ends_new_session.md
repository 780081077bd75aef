# Down of stale standby ends new session

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `down` on a returned standby's host ended the next session.

**Cause.** The tag of its daemons and stops was only the directory's host and path.

**Fix.** The tag is the session's random ID (`journal/session-identity.md`).

**Test.** `tests/cases/session_lifecycle/down_of_stale_standby_ends_new_session.sh`.

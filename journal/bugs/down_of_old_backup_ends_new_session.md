# Down of old backup ends new session

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `down` in a copy of an ended session's directory ended the later session at the original path.

**Cause.** The tag of its daemons and stops was only the directory's host and path.

**Fix.** The tag is the session's random ID (`journal/session-identity.md`).

**Test.** `tests/cases/session_lifecycle/down_of_old_backup_ends_new_session.sh`.

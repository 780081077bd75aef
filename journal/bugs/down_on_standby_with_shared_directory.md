# Down on standby with shared directory

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `down` on the standby's host left a rank stopped.

**Cause.** It took its directory for a copy of the readable original, and changed the tag.

**Fix.** The tag is the session's random ID (`journal/session-identity.md`).

**Test.** `tests/cases/session_lifecycle/down_on_standby_with_shared_directory.sh`.

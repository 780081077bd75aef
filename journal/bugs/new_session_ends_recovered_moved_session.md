# New session ends recovered moved session

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** A new session at the old path of a session that was recovered in its moved directory resumes the stopped
ranks of that session.

**Cause:** The tag of the node servers is the host and the path at the launch, so both sessions have the same one.

**Fix:** None. A unique tag would keep a new session from taking over the stops of one whose directory is lost.

**Test:** `tests/cases/recovery/new_session_ends_recovered_moved_session.sh`

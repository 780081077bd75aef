# New session ends recovered moved session

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** A new session at the old path of a session that was recovered in its moved directory resumed the stopped
ranks of that session.

**Cause:** The tag of the node servers is the host and the path at the launch, so both sessions have the same one.

**Fix:** A new ssh session gives its agents another tag if a running session of this host has that one. A tag that is
always unique would keep a new session from taking over the stops of one whose directory is lost. Local and srun
sessions, and sessions on another login host, still share the tag.

**Test:** `tests/cases/recovery/new_session_ends_recovered_moved_session.sh`

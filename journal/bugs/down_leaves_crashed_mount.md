# Down leaves crashed mount

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `down` left the dead mount of a crashed `tgfs mount`.

**Cause.** It found mounts only through live processes.

**Fix.** Each mount has a locked file in the session directory.

**Test.** `tests/cases/session_lifecycle/down_leaves_crashed_mount.sh`.

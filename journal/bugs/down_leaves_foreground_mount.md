# Down leaves foreground mount

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `down` left a foreground `tgfsd --role mount` and its dead mount.

**Cause.** It found only mounts with the tag.

**Fix.** Each mount has a locked file in the session directory.

**Test.** `tests/cases/session_lifecycle/down_leaves_foreground_mount.sh`.

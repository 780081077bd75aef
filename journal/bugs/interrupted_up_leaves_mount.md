# Interrupted up leaves mount

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** An interrupted `up --mount` leaves a dead mount, which `down` does not remove.

**Cause.** `tgfs/launch/session_stop.cpp` checks the mount before killing the front end, then deletes `mount_point`.

**Fix.** The cleanup looks for a dead mount again after the last process has exited, and only then clears the state.

**Test.** `tests/cases/launch/interrupted_up_leaves_mount.sh`.

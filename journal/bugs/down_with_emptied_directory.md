# Down with emptied directory

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** After the session's files are deleted, `down` exits with 0, leaving a dead mount, a daemon and a stopped
rank.

**Cause.** `tgfs/launch/session_stop.cpp`, 117: kills the live front end; `runtime/session/session_directory.cpp`
detects only the directory's deletion.

**Fix.** A front end also treats the loss of its lock file and socket as a deletion, and checks for one on SIGTERM. `up`
and `down` send SIGTERM to a front end that has their tag but no lock, and wait for it.

**Test.** `tests/cases/recovery/down_with_emptied_directory.sh`.

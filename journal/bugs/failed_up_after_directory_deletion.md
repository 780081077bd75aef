# Failed up after directory deletion

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `rm -r SESSION; tgfs up --mount` fails, kills the old front end and leaves a dead mount.

**Cause.** `tgfs/launch/session_stop.cpp` kills every process with the tag after checking for a dead mount.

**Fix.** A front end also treats the loss of its lock file and socket as a deletion, and checks for one on SIGTERM. `up`
and `down` send SIGTERM to a front end that has their tag but no lock, and wait for it.

**Test.** `tests/cases/recovery/failed_up_after_directory_deletion.sh`.

# Interrupted down of previous release

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After an interrupted `down` of a running session of 0.3.0, a further one left a rank stopped.

**Cause.** That front end deletes its address and roster, so the session looked as if it had launched nothing.

**Fix.** `down` first saves the hosts in the launch record. The test imitates those deletions.

**Test.** `tests/cases/recovery/interrupted_down_of_previous_release.sh`.

# Down after upgrade and crash

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** `down` of a crashed 0.3.0 session exited with status 0, and left a rank stopped.

**Cause.** The new front end restored no daemon, so no node was unconfirmed.

**Fix.** With a roster of another format, all hosts of the plan are unconfirmed until a login has cleaned them.

**Test.** `tests/cases/recovery/down_after_upgrade_and_crash.sh`.

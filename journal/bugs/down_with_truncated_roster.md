# Down with truncated roster

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Without a roster, `down` contacts no host, exits with 0 and leaves the rank stopped.

**Cause.** `tgfs/launch/session_stop.cpp` assumes that no host joined; `tgfsd/front_end_daemon.cpp` deletes the roster
early.

**Fix.** After a front-end crash, `down` logs in to every host of the plan. Without a roster, each counts as
unconfirmed.

**Test.** `tests/cases/recovery/down_with_truncated_roster.sh`.

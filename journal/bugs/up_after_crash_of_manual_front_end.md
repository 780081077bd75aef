# Up after crash of manual front end

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** After a manually started front end crashes, `up` and `down --leave-stopped` use a new key; node servers
resume their ranks.

**Cause.** `tgfs/launch/launch_plan.cpp` never passes the saved `key_path`.

**Fix.** Each front end and command takes the key from the saved `key_path` if the directory has no copy, and `up`
continues such a session. Without the key, neither `up` nor `down` starts a front end.

**Test.** `tests/cases/recovery/up_after_crash_of_manual_front_end.sh`.

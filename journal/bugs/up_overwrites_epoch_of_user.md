# Up overwrites epoch of user

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** `up` changed the user's file `epoch`, and deleted `launch_hosts` and `launch_lock`.

**Cause.** These names were exempt from the check in every directory.

**Fix.** They are exempt only in a directory that has had a session, and `launch_lock` only if it is empty.

**Test.** `tests/cases/launch/up_overwrites_epoch_of_user.sh`.

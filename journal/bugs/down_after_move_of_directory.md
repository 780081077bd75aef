# Down after move of directory

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After `mv` of a crashed session's directory, `down` left a rank stopped.

**Cause.** As in `down_on_other_login_host.md`.

**Fix.** `down` ends the processes and the stop records of both the saved and the computed tag. `up` moves the stop
record to the new tag.

**Test.** `tests/cases/recovery/down_after_move_of_directory.sh` and `up_after_move_of_directory.sh`.

# Down on other login host

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After a crash, `down` on another login host left a rank stopped and deleted the state.

**Cause.** Each command computed the session tag from its own host name and path, so the agents found no daemon and no
stop record.

**Fix.** `up` saves the tag in `launch_record`. A copy of the directory does not use it while the original has it.

**Test.** `tests/cases/recovery/down_on_other_login_host.sh` and `down_in_copy_of_directory.sh`.

# Up after special exit

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** `up` refused the directory after the session's job was requeued into SPECIAL_EXIT.

**Cause.** That state and REQUEUE* did not count as the end of a run.

**Fix.** They do.

**Test.** `tests/cases/recovery/up_after_special_exit.sh`.

# Group time before 1970 is in future

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A group with a member from before 1970 had a time in the future, so `cp -u` skipped it.

**Cause.** The time was unsigned.

**Fix.** It is signed.

**Test.** `tests/cases/name_changes/group_time_before_1970_is_in_future.sh`.

# Write at size of silent group overwrites data

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After an `fstat` that no member answered, a write at its size overwrote the start of each member.

**Cause.** That size is 0, which the check of ambiguous offsets exempts.

**Fix.** That write reads the sizes again, and fails with `ESPIPE` if a member is not empty.

**Test.** `tests/cases/file_writes/write_at_size_of_silent_group_overwrites_data.sh`.

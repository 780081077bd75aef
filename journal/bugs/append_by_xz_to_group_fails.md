# Append by xz to group fails

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `xz -dc FILE >> GROUP` failed with `ESPIPE` if the members had different sizes. 5760c04 appended.

**Cause.** xz seeks to the end and clears `O_APPEND`. A write at that position was refused as ambiguous.

**Fix.** On a descriptor that was opened with `O_APPEND`, a sequential write at that position is an append.

**Test.** `tests/cases/file_writes/append_by_xz_to_group_fails.sh`.

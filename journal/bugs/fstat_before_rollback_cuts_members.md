# Fstat before rollback cuts members

**Found by** an independent tester (a model), in a review of 3ed57af.

**Symptom.** After an append and an `fstat`, `ftruncate` just before the file position cuts the members to about 4 KiB.

**Cause.** The `fstat` ends [the check](rollback_of_group_append_cuts_members.md), but does not correct the file position.

**Fix.** None was attempted. Keeping the check would refuse some sizes that are derived from the `fstat`.

**Test.** `tests/cases/file_writes/fstat_before_rollback_cuts_members.sh`, an expected failure.

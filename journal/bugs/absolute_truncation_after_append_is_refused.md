# Absolute truncation after append is refused

**Found by** an independent tester (a model), in a review of 3ed57af.

**Symptom.** `ftruncate` to a constant size within the file positions of an append fails with `ESPIPE`.

**Cause.** Its requests equal those of rollback_of_group_append_cuts_members.md.

**Fix.** None. That bug lost data. An `fstat` before the `ftruncate` avoids the refusal.

**Test.** `tests/cases/file_writes/absolute_truncation_after_append_is_refused.sh`, an expected failure.

# Truncate to minimum size is refused

**Found by** an independent tester (a model), in a review of 3ed57af.

**Symptom.** `truncate -s '>N'` of unequal members fails with `ESPIPE`.

**Cause.** Its requests equal those of `truncate -s +N`, which [padded members](relative_truncation_extends_members.md).

**Fix.** None. An absolute size works.

**Test.** `tests/cases/file_writes/truncate_to_minimum_size_is_refused.sh`, an expected failure.

# Fstat disables check of truncation

**Found by** an independent tester (a model), on 44a8199.

**Symptom.** After an `fstat`, `ftruncate` at an old file position cuts what others have appended.

**Cause.** The `fstat` resets the range of the descriptor's appends, but the file position stays stale.

**Fix.** None was attempted.

**Test.** `tests/cases/file_writes/fstat_disables_check_of_truncation.sh`, an expected failure.

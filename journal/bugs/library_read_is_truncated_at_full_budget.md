# Library read is truncated at full budget

**Found by** a reviewing tester (a model), in a fix for d55b0bcb.

**Symptom.** With a full memory budget, `read_bytes` and `tgfs cp --gather` returned a prefix of a file without an
error.

**Cause.** af6c531e took every short read for the end, but the front end answers `ENOMEM` with a read of 1 MiB.

**Fix.** Both sides share that size, and only a shorter read is the end.

**Test.** `tests/cases/name_changes/library_read_is_truncated_at_full_budget.sh` and
`gather_truncates_copy_at_full_budget.sh`

# Fstat disables check of append position

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** After an append to a group and an `fstat`, `ftruncate` at the file position cut the job's lines.

**Cause:** `fstat` ended the check of that position, but did not correct it.

**Fix:** The position stays unverified until a truncation.

**Test:** `tests/cases/file_writes/fstat_disables_check_of_append_position.sh`

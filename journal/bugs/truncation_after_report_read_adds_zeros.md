# Truncation after report read adds zeros

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** `truncate()` after a read of the report left old content and zeros.

**Cause:** The read had moved the file position, which the program passed as the size.

**Fix:** It fails with `ESPIPE`. A translation could cut data if the program meant that size.

**Test:** `tests/cases/file_writes/truncation_after_report_read_adds_zeros.sh`

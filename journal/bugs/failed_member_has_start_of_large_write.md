# Failed member has start of large write

**Found by** a developer (a model), on 6ca3076.

**Symptom.** A member that had applied the first part of a large write could be `failed` in its report.

**Cause.** The report is that of the last part, which a blocked or absent node never got.

**Fix.** A member that misses a later part of a write in place is `unknown`.

**Test.** `tests/cases/file_writes/failed_member_has_start_of_large_write.sh`.

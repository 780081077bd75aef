# Read all after report read

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** It returned the remainder.

**Cause:** Reports ignored offsets.

**Fix:** Its first request rewinds the report.

**Test:** `tests/cases/file_writes/read_all_after_report_read.sh`

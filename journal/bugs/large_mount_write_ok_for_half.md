# Large mount write ok for half

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** They had only the first 512 KiB.

**Cause:** The front end stopped after a partial part, and returned its report.

**Fix:** It sends every part. A member that missed one fails the rest, and members write the parts together.

**Test:** `tests/cases/file_writes/large_mount_write_ok_for_half.sh`

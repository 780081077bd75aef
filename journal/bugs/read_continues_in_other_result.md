# Read continues in other result

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** It returned bytes of another result.

**Cause:** The interrupted read replaced the content.

**Fix:** After a failed or interrupted read at offset 0, later offsets fail with `ESTALE`.

**Test:** `tests/cases/file_reads/read_continues_in_other_result.sh`

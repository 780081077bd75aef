# Second write after failed replacement

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The next write truncated the old file, left a hole and was `complete`.

**Cause:** The pending truncation was repeated in place.

**Fix:** A member that has not replaced its file fails later writes, unless one covers all writes so far.

**Test:** `tests/cases/file_writes/second_write_after_failed_replacement.sh`

# Python file outlives session

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Reads failed with `ENOTCONN`.

**Cause:** The file had no reference to the session.

**Fix:** It has one.

**Test:** `tests/cases/file_reads/python_file_outlives_session.sh`

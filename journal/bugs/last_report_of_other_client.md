# Last report of other client

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A failed write seemed `complete`.

**Cause:** All clients shared one `last`.

**Fix:** Reports record the writer's process session.

**Test:** `tests/cases/file_writes/last_report_of_other_client.sh`

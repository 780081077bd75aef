# A hung session directory blocked the daemons

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A read with `timeout=2s` never returned.

**Cause:** Each daemon checked on its event loop whether the directory was deleted.

**Fix:** The check runs on a worker thread, one at a time.

**Test:** `tests/cases/deadlines/hung_session_directory.sh`.

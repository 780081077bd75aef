# A call waited for another thread without a deadline

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A call with `timeout=1s` returned after 13 s.

**Cause:** It locked the connection's mutex.

**Fix:** Calls take turns in order. One that waits for its whole timeout fails with `ETIMEDOUT`, unsent. One that gets its
turn still has a whole timeout, because the front end does not learn of the wait.

**Test:** `tests/cases/deadlines/shared_session_exceeds_timeout.sh`.

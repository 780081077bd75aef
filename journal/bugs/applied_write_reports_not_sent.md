# An applied write was reported as not sent

**Found by:** an independent tester (a model), on 1bb13fe.

**Symptom:** Python's `write` raised "it was not sent", and the retry appended the line again.

**Cause:** The fix of `shared_session_exceeds_timeout` let the read of the report time out behind another thread's call.

**Fix:** A read of a file that was written waits for its turn without a deadline.

**Test:** `tests/cases/deadlines/applied_write_reports_not_sent.sh`.

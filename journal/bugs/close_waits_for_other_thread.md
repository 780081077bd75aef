# Close waits for other thread

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** If threads share a session, the close after a read that has timed out waits for another thread's whole
call.

**Cause:** A close takes its turn without a deadline, because its file would otherwise stay open.

**Fix:** None. A close that the next call sends could not report its own failure.

**Test:** `tests/cases/deadlines/close_waits_for_other_thread.sh`

# Close waits for other thread

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** If threads share a session, the close after a read that has timed out waits for another thread's whole
call.

**Cause:** A close takes its turn without a deadline, because its file would otherwise stay open.

**Fix:** A close without an effect on the members, which has no failure to report, is left for the running call's
thread to send.

**Test:** `tests/cases/deadlines/close_waits_for_other_thread.sh`

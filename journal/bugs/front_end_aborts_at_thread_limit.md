# The front end aborted at the thread limit

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** An uncaught `std::system_error`, and `tgfs up` could wait for a minute.

**Cause:** Nothing handled the failure to start the threads that accept links.

**Fix:** The daemon exits, and names the cause.

**Test:** `tests/cases/crashes/front_end_aborts_at_thread_limit.sh`.

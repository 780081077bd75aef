# Python session closed in signal handler

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** `close` in a signal handler crashed the interpreter.

**Cause:** It freed the session just before its own thread's call.

**Fix:** The release waits for the end of that call.

**Test:** `tests/cases/file_reads/python_session_closed_in_signal_handler.sh`

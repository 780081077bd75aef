# Python session closed beside calls

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** SIGSEGV or SIGABRT.

**Cause:** The session was freed during a call.

**Fix:** `close` waits for running calls.

**Test:** `tests/cases/file_reads/python_session_closed_beside_calls.sh`

# Watch crash reports handled signal

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** A handled `raise(SIGFPE)` was reported as a crash.

**Cause.** Only the signal's number was checked.

**Fix.** A signal that is caught or ignored is no crash.

**Test.** `tests/cases/first_failure/watch_crash_reports_handled_signal.sh`.

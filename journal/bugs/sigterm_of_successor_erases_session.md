# Sigterm of successor erases session

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** SIGTERM to a successor erased the key and the record of the live session.

**Cause.** The supervisor cleared a former standby's directory after any orderly exit.

**Fix.** It does so only after the session's end.

**Test.** `tests/cases/session_lifecycle/sigterm_of_successor_erases_session.sh`.

# Watch hold ends with temporary session

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** Without a running session, `--hold` let the rank die at once.

**Cause.** The lease ended with the temporary session.

**Fix.** `watch` keeps that session until the hold ends.

**Test.** `tests/cases/breakpoints/watch_hold_ends_with_temporary_session.sh`.

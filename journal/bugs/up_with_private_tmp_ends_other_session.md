# Up with private tmp ends other session

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `up` in one job's private `/tmp` ended the session of another job.

**Cause.** The tag of its daemons and stops was only the directory's host and path.

**Fix.** The tag is the session's random ID (`journal/session-identity.md`). A front end counts as abandoned only if its open directory is this one, or is deleted.

**Test.** `tests/cases/session_lifecycle/up_with_private_tmp_ends_other_session.sh`.

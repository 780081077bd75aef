# Local session at old path resumes ranks

**Found by** a reading of the code (a model), on d55b0bcb.

**Symptom.** A local session at the old path of a moved, recovered one resumed its ranks.

**Cause.** The tag of its daemons and stops was only the directory's host and path.

**Fix.** The tag is the session's random ID (`journal/session-identity.md`).

**Test.** `tests/cases/session_lifecycle/local_session_at_old_path_resumes_ranks.sh`.

# Refused standby directory is deleted

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** The agent deleted the user's empty directory that it had refused.

**Cause.** It removed the directory after any failure.

**Fix.** It removes only one that it has created.

**Test.** `tests/cases/session_lifecycle/refused_standby_directory_is_deleted.sh`.

# Writable log directory is accepted

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The front end follows another user's symbolic link in a group-writable `logs/`, and appends to a private
file.

**Cause.** `runtime/session/session_directory.cpp` accepts any existing `logs`; `tgfsd/daemon_log.cpp` lacks
`O_NOFOLLOW`.

**Fix.** `logs` gets the same check as the session directory.

**Test.** `tests/cases/permissions/writable_log_directory_is_accepted.sh`.

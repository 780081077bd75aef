# User files in used directory

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** In a directory that has had a session, `down` deletes the user's own `key`.

**Cause.** `runtime/session/session_directory.cpp` trusts a marker that `clear_state` never removes.

**Fix.** The first saved state creates the marker, and `clear_state` removes it. One list has the names that are checked
and removed.

**Test.** `tests/cases/recovery/user_files_in_used_directory.sh`.

# Tmp cleaner blocks down

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** After a cleaner removed the directory's regular files, every command failed and the session stayed.

**Cause.** The remaining socket hid the deletion.

**Fix.** Without its lock file and its ID, the directory counts as deleted.

**Test.** `tests/cases/session_lifecycle/tmp_cleaner_blocks_down.sh`.

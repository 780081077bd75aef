# Failed tree copy claims no change

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** `tgfs cp -r` said that no node was changed after it had replaced files.

**Cause.** The message was that of a single file's copy.

**Fix.** It speaks only of that file.

**Test.** `tests/cases/name_changes/failed_tree_copy_claims_no_change.sh`.

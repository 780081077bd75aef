# Lock file fails removal of parent

**Found by** a reviewing tester (a model), in a fix for d55b0bcb.

**Symptom.** `tgfs rm -rf` beside a removal inside its tree failed with `ENOTEMPTY`.

**Cause.** The other removal's lock file appeared in an emptied directory.

**Fix.** A directory that is not empty after a pass gets up to 15 more.

**Test.** `tests/cases/name_changes/lock_file_fails_removal_of_parent.sh`.

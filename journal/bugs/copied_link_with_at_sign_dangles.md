# Copied link with at sign dangles

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** `cp -a` on the mount stored the target `../@@scope` for `../@scope`.

**Cause.** `readlink` escaped `@`, and `symlink` did not undo that.

**Fix.** It does.

**Test.** `tests/cases/name_changes/copied_link_with_at_sign_dangles.sh`.

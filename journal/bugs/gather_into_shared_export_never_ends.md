# Gather into shared export never ends

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** `--gather -r` into a directory inside its source never ended.

**Cause.** It made each level before it listed the next.

**Fix.** It lists the whole tree first.

**Test.** `tests/cases/name_changes/gather_into_shared_export_never_ends.sh`.

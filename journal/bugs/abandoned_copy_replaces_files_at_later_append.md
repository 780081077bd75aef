# Abandoned copy replaces files at later append

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** The mount and front end died during a copy. The next append replaced every member with the half-staged bytes.

**Cause.** Any writer of a file first committed its pending replacement.

**Fix.** Only its own descriptor commits a replacement. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/abandoned_copy_replaces_files_at_later_append.sh`.

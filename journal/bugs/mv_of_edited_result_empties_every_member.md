# Mv of edited result empties every member

**Found by** a tester (a model), before a2555a5f.

**Symptom.** `sed SCRIPT GROUP > edited && mv edited GROUP` failed, and left every member empty.

**Cause.** The program unlinks its destination first, with the requests of `rm`, and the mount then refuses the merged
result.

**Fix.** A node keeps a copy of each small file that a group's `unlink` removes, and restores it at that refusal. A
descriptor would take any size, but would delay the release of space, and on NFS fail the next `rmdir`.

**Test.** `tests/cases/name_changes/mv_of_edited_result_empties_every_member.sh`.

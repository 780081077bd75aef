# Tar removes group without archiving it

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** `tar --remove-files` removed a group's members, and archived an empty file.

**Cause.** tar never opens a file of size 0, so the guard of `unlink` did not apply.

**Fix.** In an export with `unlink`, `stat` gives a group the size 1 unless all members are empty.

**Test.** `tests/cases/name_changes/tar_removes_group_without_archiving_it.sh`.

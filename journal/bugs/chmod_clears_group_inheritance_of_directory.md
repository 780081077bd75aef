# Chmod clears group inheritance of directory

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** `tgfs chmod 770` cleared a directory's set-group-ID bit.

**Cause.** An octal mode replaced all bits.

**Fix.** As with GNU chmod, a mode of up to four digits keeps a directory's set-ID bits.

**Test.** `tests/cases/name_changes/chmod_clears_group_inheritance_of_directory.sh`.

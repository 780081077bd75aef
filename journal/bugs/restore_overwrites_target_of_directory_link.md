# Restore overwrites target of directory link

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** `tgfs cp -r` of a backup overwrote the files of the directory to which a link pointed by then.

**Cause.** A link to a directory counted as that directory.

**Fix.** The node refuses it, and the tool names and skips that subtree.

**Test.** `tests/cases/name_changes/restore_overwrites_target_of_directory_link.sh`.

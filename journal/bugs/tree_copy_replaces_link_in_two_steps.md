# Tree copy replaces link in two steps

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** Readers got `ENOENT` while `tgfs cp -r` updated a link.

**Cause.** It removed the link in one operation, and made it in the next.

**Fix.** The node renames a temporary link over it.

**Test.** `tests/cases/name_changes/tree_copy_replaces_link_in_two_steps.sh`.

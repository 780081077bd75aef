# Mv of link destroys its target

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** `tgfs mv LINK TARGET` left a link to itself.

**Cause.** The tool made the system call without the checks of `mv`.

**Fix.** The node refuses a source that leads to the destination's inode.

**Test.** `tests/cases/name_changes/mv_of_link_destroys_its_target.sh`.

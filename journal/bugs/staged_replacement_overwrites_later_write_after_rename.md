# Staged replacement overwrites later write after rename

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A close restored earlier bytes over a later replacement through the file's new name.

**Cause.** Pending replacements were kept by name.

**Fix.** They are kept by inode, and ordered by their last writes. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/staged_replacement_overwrites_later_write_after_rename.sh`.

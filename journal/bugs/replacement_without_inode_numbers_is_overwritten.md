# Replacement without inode numbers is overwritten

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** A write on a descriptor of the old file changes the new one.

**Cause.** The node server [recognizes such a replacement](open_file_follows_remote_replacement.md) only by the inode number.

**Fix.** None.

**Test.** `tests/cases/file_writes/replacement_without_inode_numbers_is_overwritten.sh`, an expected failure.

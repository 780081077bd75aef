# Open directory follows replaced name

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** `unlinkat` on an open directory of the mount removed the files of another directory that had taken its
path.

**Cause.** The mount knew a directory only by its path.

**Fix.** Another inode number gives another inode of the mount. Lookups in an open or entered directory check its
number, and so does the node at each change of a name.

**Test.** `tests/cases/name_changes/open_directory_follows_replaced_name.sh`.

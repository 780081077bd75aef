# Equal build id and file name

**Found by** the developer (a model) who fixed [different file names](rebuild_with_equal_build_id.md).

**Symptom.** Two programs, or two libraries with one file name, get the same function names if only their `.symtab`
differs.

**Cause.** Only the file distinguishes them.

**Fix.** None. Reading it on each node would load a shared file system with the node count, and a copy on a hung file
system would no longer be served by another. The inode is in `maps`, but would resolve each host's local copy apart, and
a rebuild often gets the old inode number again.

**Test.** `tests/cases/values/equal_build_id_and_file_name.sh`, an expected failure.

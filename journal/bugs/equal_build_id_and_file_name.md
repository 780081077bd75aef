# Equal build id and file name

**Found by** the developer (a model) who fixed [different file names](rebuild_with_equal_build_id.md).

**Symptom.** Two programs, or two libraries with one file name, get the same function names if only their `.symtab`
differs.

**Cause.** Only the file distinguishes them.

**Fix.** Such a name carries the digest of the resolver's path. A node whose file has another path asks again, for up to 4
paths, which bounds the load if every host or rank has a copy. If that copy does not answer, the earlier name is used, so
a healthy copy still serves a hung one. Cost: up to three more resolvers and round trips for each name of a file without
DWARF that has several paths.

**Rejected.** Reading the file on each node would load a shared file system with the node count. The inode is in `maps`, but a
rebuild often gets the old number again. [A rebuild at one path](rebuild_at_same_path_with_equal_build_id.md) remains open.

**Test.** `tests/cases/values/equal_build_id_and_file_name.sh` and `programs_with_equal_build_id.sh`.

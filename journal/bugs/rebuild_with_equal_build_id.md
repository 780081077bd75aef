# Rebuild with equal build id

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Of two libraries with one build ID, equal headers and different symbol tables, the second got the first's
function names.

**Cause.** A file with a build ID is identified by its headers, and `.symtab` is not in memory.

**Fix.** The name of a local symbol from a library's own `.symtab` holds only for files with that file name. A node
whose file has another asks again, which costs one more round trip for each name of a copy. [Equal file
names](equal_build_id_and_file_name.md) have their own fix.

**Test.** `tests/cases/values/rebuild_with_equal_build_id.sh`.

# Rebuild with equal build id

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Of two libraries with one build ID, equal headers and different symbol tables, the second gets the first's
function names.

**Cause.** A file with a build ID is identified by its headers, and `.symtab` is not in memory.

**Fix.** None. Only the file distinguishes them. Reading it on each node would load a shared file system with the node
count. Adding the inode to the identity would resolve each host's local copy apart, and a debug file on one host would
no longer serve the others.

**Test.** `tests/cases/values/rebuild_with_equal_build_id.sh`, an expected failure.

# Traversal from listed export misses cycle

**Found by** an independent tester (a model), on e07e751.

**Symptom.** `find nodes/NODE/files` did not detect a link to an ancestor.

**Cause.** The listing gave the export no identity.

**Fix.** As in find_aborts_on_recreated_directories.md.

**Test.** `tests/cases/file_reads/traversal_from_listed_export_misses_cycle.sh`.

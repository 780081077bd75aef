# Long selector opens unselected files

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A selector above 4 KiB failed with `EMFILE` in a directory with many unselected files.

**Cause.** The first trip, which finds each node's names, opened every file of the directory.

**Fix.** That trip only lists the directory.

**Test.** `tests/cases/selection/long_selector_opens_unselected_files.sh`.

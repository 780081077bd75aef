# Unreadable subdirectory fails whole node

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** An unreadable `lost+found` made `@all/app.log` fail for every directory of the node.

**Cause.** The error of a literal component failed the whole node.

**Fix.** It makes only the selected name undecided.

**Test.** `tests/cases/selection/unreadable_subdirectory_fails_whole_node.sh`.

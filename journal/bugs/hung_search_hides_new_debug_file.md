# Hung search hides new debug file

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** One search on a hung file system prevented finding another job's new debug file.

**Cause.** All repeats ran in one call, and none started before it returned.

**Fix.** Each repeat is one call, and the next starts after 2 s at the latest. At most 16 run, so 16 hung ones still
block the others.

**Test.** `tests/cases/deadlines/hung_search_hides_new_debug_file.sh`.

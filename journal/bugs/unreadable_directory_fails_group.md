# Unreadable directory fails group

**Found by** an independent tester (a model), on 0f7c1b3.

**Symptom.** One unreadable directory failed all of a node's matches of `@all/@all`.

**Cause.** A failed listing ended the walk.

**Fix.** It makes only that name undecided.

**Test.** `tests/cases/selection/unreadable_directory_fails_group.sh`.

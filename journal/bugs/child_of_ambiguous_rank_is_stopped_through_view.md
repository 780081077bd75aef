# Child of ambiguous rank is stopped through view

**Found by** an independent tester (a model), on e07e751.

**Symptom.** If only one claimant of an ambiguous rank has a child, a `stop` through a view of the rank or a named group of jobs
reaches that child.

**Cause.** On these paths, a node reports a claim only for a file that it has found.

**Fix.** None was tried. The directory of a view does not know its rank.

**Test.** `tests/cases/selection/child_of_ambiguous_rank_is_stopped_through_view.sh`.

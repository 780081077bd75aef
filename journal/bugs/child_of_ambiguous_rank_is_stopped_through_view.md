# Child of ambiguous rank is stopped through view

**Found by** an independent tester (a model), on e07e751.

**Symptom.** If only one claimant of an ambiguous rank has a child, a `stop` through a view of the rank or a named group of jobs
reaches that child.

**Cause.** On these paths, a node reports a claim only for a file that it has found.

**Fix.** A view's directory knows the ranks of its sources. A node reports each rank through which an open or a named group's
lookup leads, whether or not it finds the file.

**Test.** `tests/cases/selection/child_of_ambiguous_rank_is_stopped_through_view.sh`.

# Where in group of views stops claimant

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A named group of a view of an ambiguous rank, with a `where` that only one claimant satisfies, stops that claimant.

**Cause.** The directory of a view reports no claim, and the open of the group's file asks only its members.

**Fix.** The directory reports its claims. A selection that may have left out a claimant keeps its ambiguous ranks, and each open
of a file counts those claims too. The view stays a member, so its other files remain usable.

**Test.** `tests/cases/selection/where_in_group_of_views_stops_claimant.sh`.

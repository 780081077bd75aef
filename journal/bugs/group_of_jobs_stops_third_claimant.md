# Group of jobs stops third claimant

**Found by** an independent tester (a model), on e07e751.

**Symptom.** With two claimants on one node and a third on another, a `stop` through a named group of jobs reached the third.

**Cause.** The first node failed its lookup, and reported no claim.

**Fix.** That failure makes the rank ambiguous in the other nodes' members of the same name.

**Test.** `tests/cases/selection/group_of_jobs_stops_third_claimant.sh`.

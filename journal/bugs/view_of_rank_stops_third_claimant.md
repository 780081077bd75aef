# View of rank stops third claimant

**Found by** the developer (a model) who fixed [the child's case](child_of_ambiguous_rank_is_stopped_through_view.md).

**Symptom.** With two claimants on one node and a third on another, a `stop` through a view of the rank reached the third.

**Cause.** The first node failed the whole open with `ENOTUNIQ`, and so reported no claim.

**Fix.** It reports the claim, and the name as undecided.

**Test.** `tests/cases/selection/view_of_rank_stops_third_claimant.sh`.

# View of rank stops third claimant

**Found by** the developer (a model) who fixed [the child's case](child_of_ambiguous_rank_is_stopped_through_view.md).

**Symptom.** With two claimants on one node and a third on another, a `stop` through a view of the rank reached the third.

**Cause.** The first node failed the whole open with `ENOTUNIQ`, and so reported no claim.

**Fix.** It reports the claim too. Naming only the path as undecided made a subset of a named group `complete` without the
node's other files, so the node still fails unless the error concerns one whole name.

**Test.** `tests/cases/selection/view_of_rank_stops_third_claimant.sh` and `ambiguous_rank_hides_files_of_view.sh`.

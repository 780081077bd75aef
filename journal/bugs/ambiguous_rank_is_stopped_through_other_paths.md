# Ambiguous rank is stopped through other paths

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** Two claimants of a rank on different nodes were both stopped through `ctl/@all`, a view of that one rank,
or a named group of the job's directory.

**Cause.** The front end compares the members' names, which here contain the node.

**Fix.** Nodes report their claims for `ctl/@all`. For the other two paths, each entry of a real rank knows its job and rank. A
node reports them for a match or a pinned file whose path does not name the rank, and the front end removes the members of a rank
that two nodes claim.

**Test.** `tests/cases/selection/ambiguous_rank_is_stopped_through_other_paths.sh`,
`tests/cases/selection/ambiguous_rank_is_stopped_by_node_selector.sh`, `tests/cases/selection/ambiguous_rank_costs_no_other_member.sh`.

# Ambiguous rank is stopped through other paths

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** Two claimants of a rank on different nodes were both stopped through `ctl/@all`, a view of that one rank,
or a named group of the job's directory.

**Cause.** The front end compares the members' names, which here contain the node.

**Fix.** Nodes report their claims for `ctl/@all`; `tests/cases/selection/ambiguous_rank_is_stopped_by_node_selector.sh`
shows it. The other two paths are open: no component of the first names a rank, and the open of a named group's file
reports no claims.

**Test.** `tests/cases/selection/ambiguous_rank_is_stopped_through_other_paths.sh`, an expected failure.

# Ambiguous rank is stopped by node name

**Found by** the developer (a model) who fixed [the other paths](ambiguous_rank_is_stopped_through_other_paths.md).

**Symptom.** A `stop` to `jobs/JOB/RANK/ctl/NODE` reached a claimant of an ambiguous rank.

**Cause.** Nodes reported their claims only for `children/` and for a final selector.

**Fix.** They report them for every open for writing below a rank's file. A read of `FILE/NODE` still shows that node's
claimant, because the user has named the node.

**Test.** `tests/cases/selection/ambiguous_rank_is_stopped_by_node_name.sh`.

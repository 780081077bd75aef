# Named group ignores quorum for ctl

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** With a node down, `quorum=100%` did not refuse a write to a named group's `ctl`, so only a part of the job
stopped.

**Cause.** A process pins its own files, so that open made no trip, and checked the membership of the selection.

**Fix.** An open with an explicit `quorum` always makes the trip, which also finds exited members.

**Test.** `tests/cases/named_groups/named_group_ignores_quorum_for_ctl.sh` and
`named_group_quorum_counts_exited_rank.sh`.

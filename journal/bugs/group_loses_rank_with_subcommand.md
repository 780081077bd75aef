# Group loses rank with subcommand

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** A rank that had computed for seconds failed with `ESTALE` in its open group while it ran `system()`.

**Cause.** The check of e8569a1 failed every undecided process with a child.

**Fix.** A member that had worked before the open stays the rank unless a descendant is proven to be it.

**Test.** `tests/cases/selection/group_loses_rank_with_subcommand.sh`.

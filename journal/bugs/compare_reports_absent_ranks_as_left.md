# Compare reports absent ranks as left

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `--compare` listed the ranks of a dead node as having left their stacks.

**Cause.** `left` and `entered` were not restricted to the ranks of both reports.

**Fix.** They are.

**Test.** `tests/cases/values/compare_reports_absent_ranks_as_left.sh`.

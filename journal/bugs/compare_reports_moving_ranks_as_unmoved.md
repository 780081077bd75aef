# Compare reports moving ranks as unmoved

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `--compare` listed ranks as unmoved that had moved within each report.

**Cause.** Only the sets of stacks were compared.

**Fix.** A rank that moved within a report has moved. One that missed a sample is in the new set `undecided`.

**Test.** `tests/cases/values/compare_reports_moving_ranks_as_unmoved.sh`.

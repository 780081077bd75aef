# Unknown file reports absent rank

**Found by** an independent tester (a model), on 0f7c1b3.

**Symptom.** Since 0f7c1b3, a mistyped file of `jobs/@all/1` reported a live rank as absent.

**Cause.** Only a member could cancel an absence.

**Fix.** The node that has the rank claims it, which cancels the absence.

**Test.** `tests/cases/selection/unknown_file_reports_absent_rank.sh`.

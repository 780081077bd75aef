# Absent literal rank before selector

**Found by** an independent tester (a model), on 0f7c1b3.

**Symptom.** `jobs/@all/1/@FILES` was `complete` without an exited rank.

**Cause.** Only a member of the same name could cancel an absence, so none was reported before a further selector.

**Fix.** The node that has the rank claims it, which cancels the absence.

**Test.** `tests/cases/selection/absent_literal_rank_before_selector.sh`.

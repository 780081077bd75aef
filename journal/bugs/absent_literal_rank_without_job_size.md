# Absent literal rank without job size

**Found by** an independent tester (a model), on 0f7c1b3.

**Symptom.** `jobs/@all/1/FILE` was `complete` without a job that has no size, and ranks 0 and 2.

**Cause.** Only a known size implied the rank.

**Fix.** A higher rank does too.

**Test.** `tests/cases/selection/absent_literal_rank_without_job_size.sh`.

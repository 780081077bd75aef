# Literal rank of all jobs hides absent rank

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** `jobs/@all/0/FILE` was `complete` without a job whose rank 0 had exited.

**Cause.** Only a selector of ranks recorded the job's size.

**Fix.** A node that has the job but lacks a literal rank below its size reports that. The rank is missing unless
another node has it.

**Test.** `tests/cases/selection/literal_rank_of_all_jobs_hides_absent_rank.sh`.

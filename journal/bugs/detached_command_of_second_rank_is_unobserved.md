# Detached command of second rank is unobserved

**Found by** an independent tester (a model), on 44a8199.

**Symptom.** A job is `hung` while a detached command in the directory of a node's second rank works.

**Cause.** Only the first rank's directory relates such a command to the job, so that it is not sampled once for each rank.

**Fix.** None was attempted.

**Test.** `tests/cases/false_hung/detached_command_of_second_rank_is_unobserved.sh`, an expected failure.

# Stop of select changes rank

**Found by** an independent tester (a model), on 44a8199.

**Symptom.** A stop during a long `select` can make a rank with a child ambiguous.

**Cause.** The kernel restarts `select` with the remaining time, which looks like a new, short poll.

**Fix.** None was attempted.

**Test.** `tests/cases/selection/stop_of_select_changes_rank.sh`, an expected failure.

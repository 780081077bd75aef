# Hang after last rank of node exits

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The watch stayed `undetermined`.

**Cause.** A node forgets a job without tasks, and each window opened a new group.

**Fix.** The watch keeps an earlier group file open, which reports the exit.

**Test.** `tests/cases/missed_hangs/hang_after_last_rank_of_node_exits.sh`.

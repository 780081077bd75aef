# Computation between polls counts as hang

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A rank that polls, computes for half a second of the observation, and polls again is sometimes `hung`.

**Cause.** Only a computation before the first poll is remembered. A later one is forgotten once an earlier state recurs.

**Fix.** None attempted. Counting every round without a poll would make poller_with_spin_delay_is_undetermined.md worse.

**Test.** `tests/cases/false_hung/computation_between_polls_counts_as_hang.sh`, an expected failure.

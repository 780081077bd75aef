# Computation between polls counts as hang

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A rank that polls, computes for half a second of the observation, and polls again was sometimes `hung`.

**Cause.** A computing thread gets 32 samples in a round and a poller 4, so the thread counted as busy. A busy thread
needs a recurrence only among its last 64 samples, which included those before the computation.

**Fix.** After a round that is mostly at new instructions, although most earlier ones were not, the last round must
match the first, and the comparison of memory must have begun before that round. Counting every round without a poll
would have made poller_with_spin_delay_is_undetermined.md worse. A computation that no sample hits shows only in memory
(watch_forgets_rare_memory_change.md).

**Test.** `tests/cases/false_hung/computation_between_polls_counts_as_hang.sh`,
`ThreadTrackerTest.RecurrenceMustSpanAComputation`.

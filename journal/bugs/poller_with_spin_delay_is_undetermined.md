# Poller with spin delay is undetermined

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A hung rank with a spin delay between its tests is `undetermined` in about half of the diagnoses. `watch`
still reports it.

**Cause.** Since fd33c85, a first round without a poll counts as a computation.

**Fix.** None. A computation with one counter has the same first round, and its false `hung` is worse
(computation_before_poll_counts_as_hang.md).

**Test.** `tests/cases/missed_hangs/poller_with_spin_delay_is_undetermined.sh`, an expected failure.

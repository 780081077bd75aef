# Samples show only sleep without perf events

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** Without perf events, the stacks of a rank that keeps writing show only its sleeps. A sleeping main thread with a signal handler and a second thread lacks its register variables.

**Cause.** The stops that would give them could shorten a transfer or divert a signal, and are refused.

**Fix.** None. The result does not mark the bias.

**Test.** `tests/cases/read_effects/samples_show_only_sleep_without_perf_events.sh`, `tests/cases/read_effects/variables_unavailable_with_signal_handler.sh`.

# Samples show only sleep without perf events

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** Without perf events, the stacks of a rank that keeps writing show only its sleeps. A sleeping main thread with a signal handler and a second thread lacks its register variables.

**Cause.** The stops that would give them could shorten a transfer or divert a signal, and are refused.

**Fix.** `FileWriteCounter` discounts the bytes that the offsets of regular files explain, and beside a pipe or socket only those whose pages the thread has dirtied. The bias remains for writes to pipes, sockets, FUSE and Lustre, and to files that are closed at once.

The register variables are not fixed. An attempt let the tracer seize the other threads during the main thread's stop, and pass their signals on. It was undone, because it still moved signals: `read_diverts_handled_signal` failed 21 of 240 runs, even with the other threads traced until they had resumed. It also [ended their calls](redirected_signal_interrupts_helper_thread.md).

**Test.** `tests/unit/provider/process/disturbance_test.cpp`, `tests/cases/read_effects/samples_show_only_sleep_without_perf_events.sh`, `tests/cases/read_effects/variables_unavailable_with_signal_handler.sh`.

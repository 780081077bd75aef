# Redirected signal interrupts helper thread

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** During reads of `registers`, about 1% of the process's signals gave a helper thread's `epoll_wait` `EINTR`.

**Cause.** Linux woke the helper, but the resumed main thread took the signal first. The helper had no stop at which the tracer could restart its call.

**Fix.** The [redirection of signals](samples_show_only_sleep_without_perf_events.md) was undone. A sleeping main thread is not stopped if another thread could get its handled signal, and then lacks its register variables.

**Test.** `tests/unit/provider/process/disturbance_test.cpp`.

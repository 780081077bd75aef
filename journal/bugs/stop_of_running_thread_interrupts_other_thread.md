# Stop of running thread interrupts other thread

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** A read makes another thread's `epoll_wait` fail with `EINTR`.

**Cause.** Linux does not discard an ignored signal while the main thread is traced. Only [a sleeping main
thread](ignored_signal_interrupts_other_thread.md) is spared the stop.

**Fix in 0.4.0.** None.

**Since then.** See [completing calls](../completing-calls.md).

**Test.** `tests/cases/read_effects/stop_of_running_thread_interrupts_other_thread.sh`.

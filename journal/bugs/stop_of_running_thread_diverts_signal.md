# Stop of running thread diverts signal

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** During a read, a signal's handler runs in another thread.

**Cause.** Linux passes over a stopped thread. Only [a sleeping main thread](read_diverts_handled_signal.md) is spared the
stop.

**Fix in 0.4.0.** None.

**Since then.** See [completing calls](../completing-calls.md).

**Test.** `tests/cases/read_effects/stop_of_running_thread_diverts_signal.sh`.

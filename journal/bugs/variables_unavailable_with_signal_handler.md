# Variables unavailable with signal handler

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** A sleeping main thread with a signal handler and a second thread lacks its register variables. 5760c04 showed them.

**Cause.** Its stop is refused, because it [can divert a signal](read_diverts_handled_signal.md), as it did in 5760c04.

**Fix in 0.4.0.** None is possible without that harm. A sleeping thread's callee-saved registers are only on its kernel stack.

- /proc shows only the call's arguments.
- An unprivileged perf event samples only user mode.
- ptrace needs a stop. From the interrupt until the thread has left the stop, `wants_signal` in Linux passes over it.
- The other threads could be kept from taking the signal only by tracing them, which
  [was tried](samples_show_only_sleep_without_perf_events.md): it ended their calls and still moved signals.

A `stop` gives all variables.

**Since then.** See [completing calls](../completing-calls.md).

**Test.** `tests/cases/read_effects/variables_unavailable_with_signal_handler.sh`.

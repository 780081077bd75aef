# Interrupting a sleeping thread only with a proof

## Problem

Stacks never woke a sleeper. Three later features did, each with its own rule: `core` always, `values/` by a list of calls, and a pause of several threads
whenever one kept waking. A tester (a model) showed seven effects on 0.5.0, none of them a race: a restarted timeout, three short calls, a remainder in the wrong file, a tracer
that stayed on a blocked `write`, `EAGAIN` from a blocked `read`, and an overwritten interval.

## Design

`examine_sleeping_call` classifies a call as restartable, a wait or a transfer. The tracer calls it just before its one `PTRACE_INTERRUPT` for a stop, so a
caller can only ask. A thread that it has seen asleep in a transfer is not interrupted even when it next runs, because it may still be in that call.

| question | options | choice |
| --- | --- | --- |
| `core` | Never interrupt; interrupt proven calls | gdb cannot mark a general register of a core as unavailable, and prints 0. So proven calls are interrupted, and the others get a note. The frame pointer comes from the unwinder and the thread pointer from the robust list, so backtraces and thread-local variables work. |
| The same file | A single thread; compare `/proc/PID/fd`; the CPU clocks | Linux does not show which file a sleeping call holds. A count of one thread was the wrong guess: the thread that called `dup2` may have exited. The process's CPU clock equals the thread's `schedstat` to the nanosecond only if no other thread has ever run. |
| `sleep`, which passes its interval as the remainder | Refuse; restore it | A refusal would take the register variables from the most common wait. The tracer restores the 16 bytes at the stop, but only on the thread's stack: another thread could use a global meanwhile. |
| Threads that poll with short timeouts | Await their run; interrupt | Awaiting took [seconds](completing-calls.md#threads-that-keep-waking). A wait of at most 5 ms has had no effect, so its restart equals a delay before the call, which any preemption can cause. |
| `variables` and `values/` of a running thread | Always stop; try a sample first | A sample has all general registers and 60 KiB of stack. A value in the red zone, a vector register or other memory still needs the stop. |

With the sample, the tests of stops that read `variables` could pass without any stop. Their programs now have a static variable. It must have no initializer: gcc then describes it as a constant.

## Cost

In a process that has had several threads, `values/` no longer shows a register variable of a thread in `poll`, `select`, `epoll_wait` or `read`, and `core` has 0 for it.
A `stop` gives both. Several threads that keep waking in such calls with long timeouts make a pause slower, since each must be seen running or stay asleep.

## What remains

[The benchmark](../docs/benchmarks.md#disturbance) has the rates.

- **A remainder of a running thread.** `/proc` does not show whether a running thread is in a call. Without perf events, 6 of 1,007 reads of a slow writer left the tracer on one.
- **A remainder of another thread,** which an ignored signal has woken during a stop. The call is already short then, and only its completion hides that. Without
  the remainder, the harm would be certain instead of depending on a `SIGKILL`.
- **Diverted signals** in the reads that still stop a thread: [no design removes them](completing-calls.md#what-no-design-removes). Holding the thread in an injected
  `pause` would let it take them, but a killed tracer would then leave it with wrong registers. That was not built.

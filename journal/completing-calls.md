# Completing the calls that a read interrupts

## Problem

Without perf events, the only way to a running thread's registers is `PTRACE_INTERRUPT`, which ends a transfer with a short count.
45240b1 [guessed](stopping-threads.md) from `/proc/PID/io`, descriptors, socket wake-ups, terminal times and children whether a thread
was in one. That took 862 lines in four modules. It still shortened `sendfile` and writes to a terminal, and it refused the stacks of
ranks that log or write. Stops of sleeping threads had four more faults, and a rule against each.

## Options

| option | outcome |
| --- | --- |
| More rules | `/proc` counts a `sendfile` exactly as a `read` and a `write`, so no rule separates them. |
| Never interrupt | Spinning ranks have no stacks on Debian, Ubuntu and Docker. |
| Only interrupts, and no signal from the timer | Not built. It would delete about 100 more lines, but give every Python job the races below. |
| The tracer moves the bytes through `pidfd_getfd` | Not built. It needs Linux 5.6, delays the socket's close, and the thread takes no signal meanwhile. |
| Code in the target that adds the two counts | Not built. It alone survives `SIGKILL` of the tracer, but writes to the job's text and breaks unwinding. |
| **The thread repeats the call for the remainder, under its tracer** | Chosen. The same call number passes any seccomp filter that passed the first part. |

A short count is also the normal result of many calls. So `call_completion.cpp` completes only calls whose remainder either ends at once
or would have blocked anyway: not a `read` of a pipe, `MSG_WAITALL` on datagrams, or `sendfile` into a pipe.

Sleeping threads are never woken. A stop is provably harmless only for a single thread without handlers in `pause` or `wait`, which
no MPI or Python rank is. The price is the register variables of optimized code, until a `stop`. clang's unoptimized variables are based on
the frame pointer, which the unwinder now derives from the frame's address.

## What failed

- **`tgfs down` killed the tracer,** as it kills every process of its session. The program then got only the remainder's count, and sent
  2,922 blocks at wrong offsets. `down` and the reaper now leave tracers alone. Slurm kills a step's processes, so there the agent first sends
  `SIGTERM`, at which the tracer ends the call with the right count. That path of the agent has no test under Slurm.
- **The tracer shared a mutex with the node server,** with a timer to escape from it. A completion can't be abandoned like that, so the shared
  record is now atomic, and the timer is gone.
- **Deleting the rule about children exposed other threads.** Linux queues an ignored `SIGCHLD` for a traced thread, and wakes another thread
  for it. The test is a Python rank that forks 100 children a second beside a blocked `write`, under reads of `progress`:

  | version | short writes in 100 reads |
  | --- | --- |
  | Also seize the threads that are running or in a call that can end | 40 |
  | The stopped thread resumes only after the woken one has taken the signal | 19 |
  | Seize all threads: one that waits for the GIL starts its `write` during the stop | 9 |
  | No new seizure until the thread has run since the last stop, and a pipe's remainder continues without a visible signal | 0 |

  A thread that has not yet left its previous stop has a pending-signal flag, so Linux wakes another thread, and the first then takes the signal.
- **Giving up on a thread that has gone to sleep** coincided with the exit of the child that it had just forked. With children, the tracer now waits 5 ms.
- **aarch64 overwrites `x0`.** `/proc/PID/syscall` shows the kernel's copy once the tracer sets `NT_ARM_SYSTEM_CALL`. Under QEMU with Debian's 6.1.170,
  21 calls had no early return in 30 reads each. On its 6.1.197 the same program shortened up to 27 of 30, and used the result as the descriptor:
  `system_call_set` there copies `x0` over the kernel's copy, except at a system-call exit, which needs an earlier stop. No interface is left.
  So a first argument that equals the result counts as unknown, and aarch64 keeps one rule: 20 ms of CPU time without a sleep.
- **A stop by the timer is not always in user mode.** Under QEMU its signal arrived after the next call had begun, so every stop is repaired.
- **A blocked remainder kept a sleeping main thread traced,** so each ignored signal was queued for it and restarted its timeout. It is now detached
  at the first. Likewise a `getrandom`, which starts from its first byte, never finished under periodic signals. It is now repeated only once.
- **A global behind a pointer** needs all threads paused. With three threads that wake each millisecond among 63, waiting for each to run took 1.9 s,
  because the timer rarely fires in them. They now have their snapshot last and their check first, and are interrupted when seen running:
  130-180 ms on an overloaded host, against 18-28 ms when they were stopped in their sleep. Spinning in the tracer to see them run gained nothing.

## Bounding a restarted timeout

When an ignored signal interrupts a call with a timeout, the tracer follows the restarted call with `PTRACE_SYSCALL`. At the first restart's deadline
it interrupts the call and replaces `EINTR` with the timeout's result. Under continuous reads and up to 500 ignored signals a second, an `epoll_wait` of 1 s
had not returned after 60 s. Now it, `sigtimedwait` and `recv` took 1.00-1.10 s in three runs. In one run of 12 s each, with about 1,500 reads
and up to 1,000 signals a second, the longest wait of 200 ms fell from 6,836 to 314 ms. One wait of each run ended with `EINTR`, of 4 and of 50.

- Shortening the timeout argument also needs a tracer, to restore the register, and `SIGKILL` would leave it changed.
- A deadline in the node server needs no waiting tracer, but equal registers do not prove that it is still the same call, so it could end one early.
- The price is that a debugger can't attach until the call returns or the job is stopped. So the tracer does not stay for a call without a timeout, or
  after a plain interrupt, which hits only a call that has just begun.
- Only `getsockopt` shows a socket's timeout, on a copy from `pidfd_getfd`. With cgroup v1, that copy gives the socket the node server's `net_cls` and `net_prio`
  (from memory of the kernel, not tested).
- The first version of the test passed without the fix: Linux does not rearm an `ITIMER_REAL` whose signal is ignored.

## What no design removes

[The benchmark](../docs/benchmarks.md#disturbance) has the rates.

- **A diverted signal.** `wants_signal` in Linux passes over a thread in any ptrace stop. A consistent copy of Python frames or variables needs that thread
  not to run, and without perf events so do its registers. At 1,000 signals a second, the benchmark's handler ran in the other thread
  in 28-59% of the reads with a stop (45240b1: 31-33%), and never under samples. `registers` now comes from a sample.
  Only the other thread's wake-up is inherent. A prototype that also seizes that thread, and moves `SIGALRM` back with `tgkill` and `PTRACE_SETSIGINFO`,
  left 11 diverted signals in 1,000 stops, against 937. It is not built: it needs every thread seized in each process with a handler, and `siginfo`
  does not tell a POSIX timer or `SIGIO` for one thread from one for the process. A move can also lose a signal: it merges with the same signal if that is
  pending for the main thread, and `SIGKILL` of the tracer between the suppression and `tgkill` drops it, or duplicates it in the other order.
- **An ignored signal at the detach.** The check for a pending signal and `PTRACE_DETACH` are two calls, and no request makes them one.
- **The elapsed part of a timeout** is on the kernel stack, and `/proc/timer_list` needs root. So the first restart is late by that part.
  Further restarts added up: beside a spinning thread with 35-45 reads a second, the longest `epoll_wait` of 200 ms took 318, 1,533 and 5,411 ms (until the
  reads ended) at about 10, 100 and 1,000 ignored signals a second, and 207 ms in a single thread without signals. [The tracer now bounds that](#bounding-a-restarted-timeout).
- **`SIGKILL` of the tracer.** Any call overwrites the result register, so only code in the target could add the first count.
- **The bias of samples** at `kernel.perf_event_paranoid` 2: the kernel refuses an event that fires in it. An interrupt has no bias, but would give
  every read of a stack the races above. So `status` names the bias.

## Threads that keep waking

A value that takes several reads needs all writing threads at rest at once. With no sleeping thread ever stopped, the control of
`python_global_under_load` failed: 16 threads that sleep 0.1 ms, on 2 cores, are almost never found running. One run each, of 8 s:

| design | median and worst read, ms |
| --- | --- |
| 0.4.0, which stopped them asleep | 95, 342 |
| Stop a thread only while it runs | 2,595-4,521, and a timeout at the third read |
| After 100 ms, interrupt the sleep of each thread that was the first found awake twice | 862, 1,820 |
| The same, without timers | 1,054, 1,853 |
| After 100 ms, interrupt the sleep of all threads that were found awake twice (chosen) | 171, 340 |

The wrong guess was the timer. A trace showed that an attempt took 500 ms while some threads were interrupted and others awaited,
and 4 ms once all were interrupted.

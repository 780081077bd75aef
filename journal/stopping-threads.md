# Stopping threads without ending their system calls

[Completing calls](completing-calls.md) has since replaced the rules for interrupts and for sleeping threads.

## Problem

`PTRACE_INTERRUPT` sets a pending signal. A `write` or `recv(MSG_WAITALL)` that has moved some bytes then returns a
short count, and `epoll_wait` starts its timeout again. c328a07 interrupted every running thread, and every sleeping one
whose stack needed the frame pointer.

Leaving sleeping threads alone is not enough. The first guess was that a running thread is at risk only for the
microseconds between the check and the interrupt. But `/proc/PID/syscall` says `running` also for a thread that is
copying inside a `write`, or that was woken there and waits for a CPU. In a transfer that is most of the time.

## Options for a running thread

| option | outcome |
| --- | --- |
| Stay attached, repeat the call for the remaining bytes, and add the counts | Not built. The thread stays traced while its peer stalls. If the node server dies meanwhile, the program gets only the second count and sends the first bytes again, which is worse than a short count. |
| The same with a trampoline in the target | Not built. It survives the tracer, but writes code into the job, breaks unwinding through it, and can't tell a short count that the stop caused from one that the program would have seen. |
| `perf_event_open` samples with registers and stack | Prototyped, and [later adopted](one-sampler.md) for native stacks. No stop at all, and 1.3-1.8 ms for 30 spinning ranks against 1.0-1.3 ms for ptrace. But a sample has at most 64 KiB of stack, and Python frames can't be copied consistently with it. |
| A `perf_event_open` CPU timer that signals the seized thread | Chosen. With `exclude_kernel` it fires only in user mode, so the signal-delivery stop is outside any call. |
| Interrupt only a thread that has not slept recently | The fallback where there is no timer. |

Details of the timer:

- Its signal is one that the thread ignores. The kernel queues such a signal only for a traced thread, so a timer or a
  signal that outlives the tracer does nothing. `SIGSTOP` can't be blocked, but would stop the job if the tracer died.
- Arming it costs about 35 us, an interprocessor call in a VM, against 11 us for a seizure and an interrupt.
- The host's first event takes 32-48 ms to create (an RCU grace period), so the node server creates one when it starts.
- It is enabled and disabled, not made one-shot with `PERF_EVENT_IOC_REFRESH`, whose count accumulates when it does not fire.

## What remains

`bench/disturbance.py` reads `thread_stacks` in a loop while one thread writes 1 MiB blocks to another, and a third calls
`epoll_wait`. Cells are calls that returned early, and reads.

| compute time between blocks | c328a07 | with the timer | without a timer (all signals blocked) |
| --- | --- | --- | --- |
| 0 | 14,487 in 11,664 | 0 in 1,328 | 0 in 2,485 |
| 1 ms | 3,597 in 11,207 | 0 in 3,876 | 2 in 883 |
| 20 ms | 481 in 13,301 | 0 in 6,572 | 15 in 1,849 |

Each cell is 10 s on a 32-core VM with a load average near 100. Without a timer, the remaining risk is an interrupt in
the first part of a transfer, before its first sleep. The price is time: the median read of these three threads took
1-7 ms instead of 0.5-0.8 ms.

Two mistakes in the fallback showed up on a loaded host. It first took 5 ms of elapsed time without a sleep as proof
that a thread computes; a thread that was woken inside `recv` and had no CPU passed too. It now takes CPU time. And
a new thread blocks all signals until it first runs, so it has no timer; after a timeout it was interrupted as it entered
its first call. A thread that has not run is now never interrupted.

A thread in a fast transfer wakes every few microseconds, and is hardly ever in user mode. Neither the timer nor a
snapshot within one sleep succeeds. After 2 ms, such a thread needs only to show the same call and arguments three
times, around two equal copies of its stack. That cut the median read from 31 ms to 7.5 ms on a loaded host.

Three windows of microseconds remain even with the timer, and were not observed:

- A sleeping thread whose call resumes exactly is interrupted right after a second check. It could wake and start a transfer
  if the tracer were preempted between the two.
- A seized thread that goes to sleep is released after about 0.2 ms. A signal that it ignores would wake it meanwhile.
- A thread could block the timer's signal just after its mask was read. The signal then stays pending until it is unblocked.

## No thread stays traced

`PTRACE_DETACH` needs a stop, which a thread in a hung file system never reaches, and `wchan` does not reliably show
that state. After an `execve` from another thread, the tracee has another ID. But the exit of the tracing thread
detaches in any state. So tracers are threads of their own, and one exits whenever a target did not stop.

The caller waits for that exit, and at first did so with the round's mutex locked, which the tracer takes once more. When
the caller won that race, both waited for the caller's timeout of 1 s, and the next signal stopped the seized thread for
the rest of it. Ranks that wake every 4-44 ms, under six readers, stood still for up to 1 s 53 times in 30 s.

The caller copies the memory, not the tracer. A copy takes the target's mmap lock, which another of its threads may hold
for as long as a file system hangs. The tracer then resumes the targets without waiting. The copy of a stack ends at the
first page that is not resident, because the mapping above a thread's stack is often a file's.

# Reads that cost little for unchanged threads and repeated samples

## Problem

A training rank has dozens of threads, and in a hang nearly all sleep. Only the main thread's stack was reused, and only by `stack`.
`thread_stacks` of 8 PyTorch ranks with 64 threads and 8 loader processes each (784 threads) took 22-25 ms, against 101 ms for py-spy on all
72 processes at once, and 1,050 ms with its native frames. A spinning rank cost 300-380 us, because each sample created and closed a
perf event and its ring.

All figures are p50 of open plus read on a 32-core VM that ran other work, from single runs of `bench/training_ranks/run` and of 8 spinning ranks.

## Sleeping threads

| change | time |
| --- | --- |
| Before | 22-25 ms |
| A cached stack for each thread, valid while its `schedstat` is unchanged | 7.7 ms |
| The `schedstat` files stay open | 6.1-6.3 ms |

After the first change, opening and closing those files was 31% of the daemons' CPU time. The limit on kept files rose from 1,024 to 4,096.
Threads with equal stacks share one copy, so 63 idle workers cost the memory of one.

Rejected: one `clock_gettime` of the process's CPU clock in place of a read for each thread. Linux adds the time of a thread that is on a CPU
only at the next tick, so a thread that has just woken would be shown in its old sleep. The run count in `schedstat` changes when the thread gets the CPU.

The roofline is one `pread` for each thread, about 1.5 us, and one listing of `task` for each process. The first read still captures every thread, and takes 48 ms.

## Timers

ca4c3826 stopped keeping timers, because a ring counts as the user's locked memory and made the job's io_uring calls fail. Only the ring counts, and only
against a process that has a finite `RLIMIT_MEMLOCK` and lacks `CAP_IPC_LOCK`. So the event now stays for 2-4 s after a read, and the ring stays with it if both the rank and the node
server are exempt. The node server stands for the user's other processes, whose limits come from the same login.

| two alternating runs | time | CPU time for a rank |
| --- | --- | --- |
| Before | 2.6-2.9 ms | 359-382 us |
| Event and ring kept, and the sample copied once instead of twice | 1.9-2.0 ms | 150-156 us |

The largest remaining part is the interprocessor call that arms the timer, 16% of both daemons' CPU time. `one-sampler.md` has the designs that avoid it.
The timers that stop a Python thread are still created for each read, because the tracer owns them. [A later entry](spare-tracers.md) keeps those too, and no event without its ring.

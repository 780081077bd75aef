# The latency of a real node server

## Problem

Safe stops, rank identification and names from a resolver made a real node slower. The first read of 30 spinning ranks took
75-110 ms, against 12-55 ms in c328a07. The first `tgfs stacks` of 8 PyTorch ranks took 45-63 ms, against 26-41 ms for
eight concurrent `py-spy dump`. A warm read of 8 sleeping ranks took twice as long as before.

All figures are from 32-core AMD EPYC VMs (Linux 7.3, 250 Hz). Only the last section's machine was otherwise idle. The
method was a timeline of each thread's system calls and context switches, from `perf record`; `strace` slowed the read
eightfold and hid the waits.

## The first read

The first guess was a timer in the name resolution. There is none on this path. The timeline showed these costs:

| cost | change | commit |
| --- | --- | --- |
| The kernel doubles the descriptor table on demand, and in a process with threads waits for an RCU grace period each time (27 ms in a bare program). 30 ranks need several doublings. | Grow the table before the first thread starts. | 6ff13de |
| The first scan reads every process. | Scan in the background at the start. | 6ff13de |
| A thread's malloc arena grows by one `mprotect` for each page. | Start it with 1 MiB. | 6ff13de |
| Two threads load the 170 code mappings of each of 8 ranks. | One job for each first capture, on up to 8 threads. | f90a565 |
| One pass over libtorch's symbols takes 8 ms. | Up to 6 threads share it. | f90a565 |

The first `tgfs stacks` of 8 PyTorch ranks, in a session that started after the job, took 42-58 ms before and 28-42 ms
after 6ff13de, at a load average near 100. At a load average near 36 it took 23-28 ms with 6ff13de and 16-19 ms with
f90a565. The changes within one commit were not timed separately. A job that starts after the session still pays for its scan.

`bench/python_stacks/run --rounds 5` on d6b29f9, at a load average near 40, gave 16.8-20.9 ms (47-55 with `--lines`) against
32.0-35.6 ms for concurrent `py-spy dump`. That is 1.5-2.1 times faster, and reaches the target of 2 in one round of five.

A repeated `tgfs stacks` takes 9-13 ms. It includes the program's start, and two reads of `status` in which each Python rank costs
two thread handoffs.

## The warm read of sleeping ranks

Eight ranks with 40 frames, through the mount. Ranges are over the medians of three alternating runs of 300 reads, in ms, at a
load average of 60-175.

| version | read | open and read | node server's CPU time a read |
| --- | --- | --- | --- |
| c328a07 | 2.4-2.6 | 4.6-4.9 | 1.9-2.4 |
| d2e0077 | 2.1-2.5 | 2.9-3.2 | 1.3-1.6 |
| Unchanged stacks are reused, and `status`, `statm` and `syscall` stay open | 1.2-1.4 | 1.6-1.8 | 0.33-0.36 |
| They are also read on the event loop, and their text is cached | 0.76-0.96 | 1.6-1.8 | 0.08-0.12 |

`mem`, `maps` and `pagemap` are still opened for each capture. They stay bound to one address space, which can outlive an
`execve`: after `vfork`, or while a blocked read holds it.

## The busy node

30 spinning ranks on 30 cores; open plus read, 150 reads a run, in ms. Each cell lists its runs. The batched floor was
0.9-1.1 at p50 and 6.7-7.9 at p99. The first row and the second ran right after the ranks had started, when they are still
identified again and again; that probably costs them 1 ms.

| variant | p50 | p99 | first read | CPU time | pause p50 |
| --- | --- | --- | --- | --- | --- |
| c328a07 | 10.4, 11.3, 9.7 | 18.9, 20.2, 17.7 | 19, 19, 19 | 10.9-12.1 | 0.08 |
| 5609b8c: time slice 0.1 ms, 4 ranks a job, 8 threads | 6.8, 6.6, 6.7 | 14.5, 15.1, 14.0 | 32, 44, 34 | 9.5-10.1 | 0.43 |
| Without the user-mode timer | 6.7, 6.9, 6.8 | 9.3, 14.5, 11.8 | 20, 25, 24 | 8.4-9.2 | 0.38 |
| Without `PROCMAP_QUERY` | 5.2, 5.4, 6.3 | 10.8, 11.7, 10.7 | 15, 17, 19 | 9.7-10.3 | 0.42 |
| **Time slice 0.5 ms** | 3.9, 4.1 | 11.0, 10.9 | 19, 20 | 9.8 | 0.41 |
| Time slice 1.5 ms | 4.6 | 10.8 | 16 | 10.0 | 0.42 |
| 4 threads | 3.9, 4.6 | 8.4, 8.8 | 19, 19 | 9.0-9.4 | 0.37 |
| 1 rank a job, 32 threads | 6.9 | 14.7 | 17 | 20.5 | 0.39 |
| 2 ranks a job, 16 threads | 6.0, 6.5 | 9.7, 14.6 | 15, 15 | 13.8 | 0.38 |
| 8 ranks a job | 6.5, 5.2 | 10.3, 11.1 | 15, 17 | 7.8 | 0.54 |
| 8 ranks a job, time slice 1 ms | 3.9 | 11.1 | 23 | 7.5 | 0.53 |
| The tracer spins for 0.1 ms before it sleeps | 5.0 | 10.7 | 15 | 10.5 | 0.48 |
| The event loop wakes each worker itself | 5.6, 4.6 | 10.8, 10.9 | 15, 13 | 10.7-11.0 | 0.43 |
| No separate tracer thread | 3.4, 3.6 | 8.0, 11.1 | 11, 16 | 8.4-8.9 | 0.35 |

A read takes about 3 ms, or about 7 ms if any of its threads loses its core to a rank once. In a scheduler trace the most
common such loss was the end of the thread's own slice, after 0.1-0.3 ms: the shortest slice wakes a thread soonest, and
then preempts it halfway. So the slice is now 0.5 ms. Four threads are as good, and have the better tail, but would lengthen
the first read; the two were not measured together.

Three places woke or created a thread while holding a mutex that it needs. The woken thread preempted the holder and blocked,
which is the probable cause of 3 ms waits of the event loop in one trace. 5609b8c unlocks first. Its gain was within the noise of a loaded host.

**Twice the floor is missed.** Even the fastest tenth of the reads takes 3 ms in every variant, because a rank costs 0.3 ms of
CPU time here against the floor's 0.03 ms. Tracing on the worker thread is the fastest variant and still takes 3.4 times
the floor. It was rejected: a copy that blocks on the mmap lock would leave ranks stopped.

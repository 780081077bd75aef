# Reading a node whose cores all spin

## Problem

A group read waits for its slowest node, and a hung MPI job spins on every core. With 30 spinning ranks on 30 cores,
c328a07 read the ranks one at a time on four threads. A bare program that interrupts all ranks, copies each stack and
unwinds nothing takes 1.0 ms at p50. The targets for open plus read were 2x that floor at p50 and 1.3x at p99.9, with
a median pause below 1 ms. **The first two are missed.**

All figures are from a 32-core AMD EPYC VM (Linux 7.3), with stacks of 45 frames and 5 ms between reads. A rank's
pause is the gap that it sees in its own time stamp counter.

## Design

A job on a worker thread opens the address spaces of its ranks, stops them together, copies each, lets them run, and
then unwinds and formats. It has no effect until it commits, so after 0.5 s the scheduler can cancel it and read each
rank alone. A rank that blocks therefore costs the others 0.5 s, once. [many-machines.md](many-machines.md) says why 50 ms was too short.

## How many ranks a job takes

Ranges are over three runs of 300 reads, in ms.

| variant | read p50 | read p99 | open and read p50 | CPU time a read | pause p50 |
| --- | --- | --- | --- | --- | --- |
| c328a07 | 2.8-6.6 | 9.7-11.5 | 9.4-13.5 | 4.7-9.7 | 0.07-0.25 |
| 1 rank a job | 5.4-5.6 | 11.8-12.7 | 6.4-7.4 | 15.1-16.1 | 0.24 |
| **4 ranks** | 4.1-5.9 | 10.9-11.0 | 5.0-6.8 | 8.1-8.7 | 0.37 |
| 8 ranks | 6.3-6.4 | 10.8-11.2 | 6.4-7.0 | 6.8-7.3 | 0.53-0.56 |
| 15 ranks | 5.4-6.3 | 10.8-11.5 | 7.1-7.5 | 5.5-5.9 | 0.76-0.78 |
| All 30 | 9.1-9.8 | 15.3-15.7 | 8.7-11.6 | 5.2-5.7 | 1.29-1.39 |
| All 30, default time slice | 10.8-10.9 | 15.8-18.7 | 11.0-11.1 | 5.1-5.6 | 1.25-1.34 |
| All 30, `PTRACE_INTERRUPT` instead of the timer | 8.6-9.4 | 14.1-14.8 | 7.1-10.4 | 4.5-4.9 | 1.05-1.18 |

The first guess was one job for all ranks, as in the floor. It uses the least CPU time and is the slowest. A thread that
shares a core with a spinning rank gets half of it, so 5 ms of work takes 10. The floor escapes that because its 1 ms
fits in one time slice. Four ranks a job is the fastest, and keeps the pause at 0.4 ms.

The gain in open plus read comes from the cached identification of ranks, not from this design: the read alone is no
faster than in c328a07. It now also checks each mapped file, looks for an interpreter, and stops ranks
[safely](stopping-threads.md), for which the timer alone costs 0.6-0.8 ms of CPU time.

## Wake-up latency

The node server asks for a time slice of 0.1 ms (`sched_setattr`, Linux 6.12, no privileges). In the bare program that
lowered p99 from 6.7-7.9 ms to 5.1-6.0 ms, and left p50 alone. An empty request and reply takes 0.07 ms at p50 either
way, so the first wake-up is not the problem; running for longer than a slice is. Sleeping for as long as the thread had
run, to regain its share, doubled p90.

## What is left

A second series ran on an overcommitted host, where the floor's own p50 was 1.4-3.9 ms. Open plus read took 11.1-13.3 ms at
p50, 3.3-3.9x the floor of the same run, against 16.1-21.8 ms and 5.1-11.4x for c328a07. That series was too noisy to compare tails.
With `PROCMAP_QUERY` refused, a read took 12.0-15.9 ms of CPU time there, against 12.2-13.9 ms with it.

The first read took 75-110 ms, against 12-55 ms in c328a07, with any job size and also without the timer.
[A later entry](real-node-latency.md) has the causes, and lengthens the time slice.

A rank costs about 175 us of CPU time, and the floor about 33 us. Reaching twice the floor needs all of a node's work to fit
in one time slice. A profile shows no single cause: opens and reads under `/proc`, the handoffs between the worker and its
tracer, arming the timer and unwinding each take 7-15%. The next steps are to keep a rank's `/proc` descriptors
open between reads, and to reuse the text of a stack whose return addresses have not changed.

## Against release 0.2.0

Commits b886cd8 and 8f7a504 alternated with 0.2.0 on 30 cores. A cell is the range of three runs, in ms.

| Measure | 0.2.0 | b886cd8 | 0.2.0, no perf | 8f7a504, no perf | Floor |
| --- | --- | --- | --- | --- | --- |
| **30 ranks, open plus read, p50** | 4.0-4.5 | 1.6-1.7 | 7.2-10.4 | 2.7-3.2 | 0.9-1.1 |
| The same, p99 | 10.8-11.9 | 5.6-5.9 | 15.7-17.4 | 15.7-16.2 | 6.9-7.6 |
| The same, p99.9 | 14.7-16.8 | 7.0-8.5 | 20.8-21.5 | 19-32 | 7.4-8.8 |
| The same, first after `tgfs up` | 28-40 | 4.8-11.8 | 37-47 | 12-15 | |
| 30 ranks, `tgfs up` | 48-52 | 63-65 | 53-57 | 55-62 | |
| 30 ranks, read of an open group, p50 | 5.9-6.6 | 1.2-1.4 | 6.9-7.1 | 2.2-2.4 | |
| 30 ranks, node server's CPU time for each rank, us | 292-339 | 109-118 | 260-282 | 122-141 | |
| 120 ranks, open plus read, p50 | 33.0 | 17.6-17.9 | 32.9 | 12.8-16.7 | 14.8-17.6 |
| The same, worst | 41-45 | 25-43 | 65-69 | 69-81 | 26-34 |
| 120 ranks, node server's CPU time for each rank, us | 578-621 | 274-327 | 614-647 | 557-602 | |

`tgfs up` is slower than in 0.2.0 because it prepares the first read.

# Profiles: samples at the nodes, and the rank that waits least

## The problem

Reading stacks 99 times a second slowed LAMMPS by 9-24% on shared cores: each read creates and maps a timer, wakes the node server several times, and crosses
the tree. And no result named the rank that the others wait for.

## Design

- A periodic perf event copies a running thread's stack into a ring, and the node unwinds about five samples at each wake-up.
- Such samples lack blocked time. About 20 times a second, at random intervals, the node captures the thread if it is blocked. `schedstat` gives the exact
  times that it ran, waited for a CPU and was blocked, and the samples of a state share that state's time. So a sample that the ring has dropped costs only precision.
- A main thread on a futex continues in a runnable thread, or after a second without running in one that is drawn by its CPU time. A rank thus keeps one
  timeline. Sampling all threads was not built: idle pools would dominate the profile, and ranks with more threads would seem to have more work.
- Python's frames are not in a sample, and neither is a stack above 32 KiB. Those processes, and hosts without perf events, get an ordinary
  capture at each observation.
- Frames are named at the read, by the session's resolver. The filter is an exact reduction, so the tree's shape changes no result.

A known bias: without the right to sample the kernel, time there is spread over the user-mode samples.

## Stragglers, by thresholds

Comparing compute frames would need to know which frames are work. The share of time inside communication calls needs only the existing
list of such frames: the rank that the others wait for waits least. It is compared with the median, so that an idle manager does not make
stragglers of all its workers. The lowest of many equal ranks is several standard deviations below the median, so the threshold grows with the
rank count and falls with the sample count. A wait for the rank's own GPU counts as work.

The first version named the innermost frame of the extra time, which was `clock_nanosleep` for both a slow reader and a slow data loader. The
outermost one is the user's function.

The programs below were written with knowledge of these rules, so they are no blind test. The straggler was named in three MPI programs
(computing, sleeping, a deep stack), in an imbalanced LAMMPS box and in a PyTorch job with a slow loader, and nobody in the balanced MPI program. A balanced
LAMMPS run on cores that compilers were also using named two ranks, whose pair forces took 70% of the time against 42%.

## Stragglers, by a test

The blind sets below showed two flaws. A preempted rank waits least without having more work. And the binomial error ignores that the load of a rank
varies in time, which is the larger error.

A node splits its profile into eight periods, and reports work, sleep, communication and CPU wait for each. The filter keeps the integer sums of a two-way
analysis of variance, by rank and period. A rank is named if both of these hold against the median rank, by a t test:

1. It has more work, without CPU waits. Bonferroni's correction keeps the error of the whole job at 1%. In a balanced job, preemption does not change the work.
2. It waits less. Otherwise ranks that never synchronize would be accused for having a free core.

A first version accused two ranks of a balanced Open MPI job on shared cores, whose work ran in a second thread. That thread was captured at random instants,
and its CPU waits were taken from all stacks alike. But a wait that yields has nearly all of them, so the ranks that waited most seemed to work least. Python and hosts without
perf events have the same bias. A node now also reports how much work this can hide, and a rank must exceed the median of that upper bound. The bound alone missed
the straggler of such a job in 3 of 3 runs, so a thread that has 90% of the CPU time beside a dormant main thread gets the ring, which samples by CPU time.
The bound also lost a straggler with a deep stack in 7 of 8 runs at 8 ranks a core. Such processes, and Python, therefore keep the ring beside their captures: its inner frames
decide the shares. Only hosts without perf events, and pools of threads, still depend on the bound.

A rank's most favorable period counts as its second, because among many ranks one pause is significant. Differences below 15% of the work are ignored:
equal code on two cores can differ as much, and no test separates that.

A sleep can be a poll or stand for work, so both readings are tried. A rank that sleeps instead of the others' work is a manager. The length of a sleep would
separate more cases, but is a guess about intent.

The test assumes that periods are independent and roughly normal. A load that moves between ranks more slowly than the profile lasts looks like a straggler, and was one
for that time.

`bench/profile/accuracy` has 11 programs with a straggler and 10 without. They were written with knowledge of the rule, so they are no blind test.

Each row is one run of 10 s for each program, with 4 ranks on 3 cores that a second such job and compilers also used.

| rule | MPI, user | stragglers named, of 11 | balanced jobs accused, of 10 |
| --- | --- | --- | --- |
| Thresholds | MPICH, root | 8 | 6 |
| The test, first version | MPICH, root; Open MPI, root | 11; 11 | 0; 0 |
| The same | Open MPI, without samples of the kernel | 8 | 1 |
| With the bound and the working thread | MPICH, root | 11 | 0 |
| The same | Open MPI, without samples of the kernel | 9 | 0 |
| The final code | MPICH, root; Open MPI, without samples of the kernel | 9; 9 | 0; 0 |

The misses of the last two rows were 30% more work, a burst in every tenth step, and twice the work in a second thread or beside a manager. In a PyTorch DDP job of 3 ranks, it named a slow loader and a larger batch, and nobody in two balanced runs.
A read of 32,000 simulated profiles on 3 loaded cores took 354-479 ms with the thresholds and 308-548 ms now, in three alternating series of three. The run at 512,000 ranks and the slowdown
of LAMMPS were not repeated.

The node server's CPU time for a profile of 5 s, in three alternating runs: 3 ranks of LAMMPS, 110-140 ms before and 110-120 ms now; 2 Python ranks whose main thread waits beside 64
threads, 60-80 ms before, 360-370 ms with a scan of all threads at each observation, and 110-130 ms now that a scan is repeated after 10 ms for each thread.

## Measured with the thresholds

- `bench/run profile` at 512,000 simulated ranks, three runs of five reads: p50 522-561 ms, worst 651-666 ms.
- `bench/profile/run 16` on 32 idle cores: LAMMPS took 13.49, 13.74 and 13.54 s alone, and 14.27, 13.73 and 12.99 s with a profile of 12 s. The means differ by 0.5%,
  but single runs by -4% to +6%, so this does not prove 2%. No straggler was named. With 4 ranks on a loaded host, the daemons used 428 ms of CPU in 10 s, 1.1% of the ranks' cores.
- Programs that were written without reading the rules (model-labelled), on shared cores: the rank was right in 9 of 10 at a load of 100, and in 6 of 10 above 200.
  Of 4 balanced programs, 1 and 2 got a straggler, which may have been real preemption. The miss waits with `MPI_Test` and `usleep`, which is no time in a
  communication call. The function was right in 7 of 10, when it was the outermost with 60% of the largest extra time. It now needs 90%, which has not been scored.

## A blind test of the final rule

At 8e81f877, a model that had read the manual and the issue, but not this journal, the tests or the code, wrote 20 programs before its first profile. They are
model-labelled. The manual states the thresholds, so those were known. Each ran once as a user other than root, with 4 ranks on 5 cores, for the default 10 s, without tuning.
Compilers at idle priority, and for the last few programs a test suite, also used those cores.

| with a straggler | its difference | named |
| --- | --- | --- |
| C, Open MPI, a stencil with `MPI_Sendrecv` | Twice the rows | right |
| Fortran, MPICH, pair forces | 30% more particles | right |
| C, MPICH, checkpoints into a pipe | A slow reader | right |
| C, Open MPI, a new worker thread in each step | 2.5 times the work | right |
| C, MPICH, `MPI_Test` and `usleep` | 60% more work | right |
| mpi4py, Open MPI, gather and broadcast | 50% more records | right |
| PyTorch DDP, Gloo | Twice the batch | right |
| PyTorch DDP, Gloo, a loader process | 80 ms a batch, against 2 ms | right |
| PyTorch, Gloo, a thread pool and a polled all-reduce | Twice the work | right |
| Fortran, Open MPI, a ring with `MPI_Waitall` | Only it writes formatted output | right |

| balanced | named |
| --- | --- |
| C: random work; a rotating heavy step; all-to-all; a manager with workers; a worker thread with a polled barrier | nobody, in all 5 |
| Fortran: work within 3%; a pipeline with output | nobody, in both |
| k-means with mpi4py; DDP with random batch sizes | nobody, in both |
| DDP, where each rank's loader process sleeps 40 ms a batch | **ranks 1 and 3** |

So 10 of 10 stragglers were named, and **1 of 10 balanced jobs got stragglers**, where the goal is none. In that job, the ranks spent 17% to 50% of their time in the all-reduce.
The cause, as the next section confirms: loaders with equal periods keep the phases of their starts, so the latest rank awaits its loader in every step, and the others await that rank.
Such an offset does not vary between periods, so the test cannot reject it, although a faster loader in those ranks alone would gain nothing.

Other results of that test:

- The function of the extra time was useless twice: `Thread._bootstrap` for the pool, and an unnamed frame of libgfortran.
- In the four DDP jobs, 0.2-1.4% of the time had the false root `c10::DefaultCPUAllocator::ReportAndDelete`. The stacks examined ended in MKL, after `[inferred callers]`.
- With three jobs on 5 cores and 3 s of samples, an Open MPI rank with four times the work was named in only 1 of 3 profiles.
- Chromium renders the flame graph without errors. A click does nothing, and the heading is clipped at the right edge.
- `events`, `break`, `break @crash` and `profile` worked through the mount and Python, and with `watch --crash` on the command line, on Open MPI, MPICH and PyTorch.
  Across a killed relay and a killed front end, each of the three clients had exactly 60 hits, 60 `continued` and one exit for each of 4 ranks.
- 10 of 20 ranks that exited normally with a breakpoint had `cleared` before `exited`, and the others did not. A thread's perf events end before it is a zombie, which
  the holder took for an `execve`. It now reads `PF_EXITING`: the new test failed 6 of 10 times before, and 0 of 10 after.
- `bench/profile/run 4`, nine rounds at a load of 70-440: 13.8-26.9 s alone (median 17.7), 13.4-30.2 s beside `watch --crash` (19.2), and 13.4-25.3 s with a profile (17.5).
  That noise decides neither target. In three runs of 10 s, the daemons used 580-600 ms of CPU for a profile and 160-250 ms for `watch --crash`, its start included, against 10-60 ms
  when idle. That is 1.5% and 0.4-0.6% of four cores, without the kernel's work in the ranks.

## Equally slow loaders

`bench/profile/training.py` and new modes of `imbalance.c` reproduced the false stragglers. In three profiles each of 17 balanced programs, 15 of 51 named ranks:
all three profiles of five programs whose loaders work ahead. Random delays, rotating loads and shared cores gave none.

The first guess was that the periods are not independent. But no statistic of the main thread can separate these cases: the latest of equal loaders, and a loader with twice the work,
both leave one rank with all of the wait. Only the other ranks' loaders differ, which are busy in the first case and idle in the second.

So a node now measures a rank's *helpers*, its other threads and its descendants: their CPU time, and by samples their sleep, disk waits and waits on TCP sockets. A sample in which
the main thread is idle while a helper is not is a *helper wait*. If those are half of a rank's excess, its helpers must have 15% more work than the median rank's, by the same t test.

| option that was not built | reason |
| --- | --- |
| Ignore all waits for helpers | It loses the slow loader. |
| Add the helpers' time to the rank's work | Heartbeats and spinning pools would dilute every other straggler. |
| Bound the wait by the helpers' time in the period | Gloo's threads would explain a wait for something else. |

Two further changes address loads that vary slowly:

- The error of a rank is at least that from its own variance, because among 1,000 ranks the pooled one hid a load that lasted for three periods.
- A profile of `drifting`, whose load is a random walk, then named two ranks. The variance is now multiplied by (1 + r) / (1 - r), where r is the correlation of successive periods.
  A limit of 0.4 on r kept that accusation, 0.7 lost a further straggler, and 0.5 did neither. **That limit was chosen on these recordings.** In a simulation of a similar estimator with 8 ranks, the false
  rate fell from 25% to 8% at a true r of 0.6, and from 62% to 22% at 0.8. So a load that drifts about as slowly as the profile lasts can still be named.

| profiles of 10 s, 4-6 ranks, two jobs on 4 cores | stragglers named | balanced jobs accused |
| --- | --- | --- |
| Before (one job; fewer programs) | 15 of 15 | 15 of 51 |
| With helpers | 45 of 48 | 1 of 59 |
| The final rule, on the recorded shares of both, without the older ones of balanced loaders | 59 of 63 | 0 of 86 |

The programs are model-labelled, and were written with knowledge of the rule. Two misses are a slow pool of loaders that still kept up, so nobody waited for it. The others are twice the
wall time of spinning, and extra time in the kernel, on cores with two or three runnable threads each.

Limits, by reading: a loader that waits in `epoll_wait` or on a futex with a timeout seems idle, and so does a new process for each batch. Equal ones can still be named. Beside a helper that always
sleeps, a wait for a slow pipe from outside the rank is missed.

## The cost for LAMMPS

Separate runs differ by 5%, so `bench/profile/run` now alternates windows of 1.1 s in one run. Debian's LAMMPS links libpython and never calls it, which had made each observation a
capture. Now only a sample with a frame of the interpreter does. All samplers also wake at the same instants, so that a step is delayed once and not by each rank in turn. And the polls for
stops and new threads read `/proc` only if the process's CPU time or `ns_last_pid` gives a reason.

32 ranks on 32 idle cores, three alternating runs, in percent. The three changes were measured together, and before the helpers were added.

| slowdown | before (6 rounds a run) | after (19 rounds) | mean after; standard error |
| --- | --- | --- | --- |
| `profile` | 10.0, 5.5, 4.2 | 0.9, 2.2, 0.0 | 1.0; 0.3 |
| `break @crash` and `events` | -2.8, -3.6, -3.4 | 0.2, 0.1, -0.2 | 0.0; 0.4 |
| The first seconds of `watch --crash`, with ten times its later rate of samples | -2.5, -1.5, -1.0 | 1.3, 1.4, -0.1 | 0.9; 0.4 |

The runs before have standard errors of 1.8-3.7, so they do not show that the cheaper polls matter. A crash wait is within its target of 0.5% only as an estimate.
The daemons' CPU time in 5 s with 2 ranks, in three runs with the final code on a loaded host: a profile took 83-88 ms before and 43-60 ms now, and a crash wait 27-33 and 19-23 ms. Idle daemons took
12-15 and 7-11 ms.

## The last measurements and trials

- At 512,000 simulated ranks, with other builds and tests on the same cores, three runs: one rank's event took 6.2, 7.1 and 12.3 ms (p99 of 200), and those of all ranks at once 270-325 ms (p50).
  A merged profile took 904, 997 and 2,440 ms (p50), so the target of 1 s is shown only by the earlier runs. The CPU time of such reads at 32,000 ranks did not change with the helpers.
- Events, breakpoints, crashes and profiles ran through the mount, the command line and Python, on 3 ranks of Open MPI, MPICH and PyTorch DDP on one host. All 36 combinations were right, also with a killed front end
  during a profile, a series of hits and the wait for a crash. Killing the node server released all held ranks. These trials had no relay.
- In Chromium, a click zooms the flame graph, a click on the background restores the same pixels, and the heading wraps.
- Under heavy load, the function of the extra time was `_start`, because the other ranks' CPU waits lie outside it. Their times are now scaled to the straggler's outermost frame.

## The second blind test

At 85be9790, 20 model-labelled programs of 4 ranks, written without knowledge of the rules, gave **8 of 10 stragglers and 0 of 10 balanced jobs accused**. The changes below were made after that score.

**A helper that is never idle.** One rank's helper slept 27 ms with a mutex and 3 ms without, and the others' 0.05 ms and 3 ms. All had 100% of helper work, like equal loaders.
Equal helpers complete the same steps, so all of their statistics are equal, whatever their phases. A node now also reads the length of each sampled sleep, and sums log2(1 + length in ms).
A difference of 15% in either direction, which must be significant and half as large as the wait, makes the wait count. A lower sum means that the helper computes or writes instead.
Sleeps of 1 s or more are left out, because the search finds a heartbeat in only some ranks. Equal loaders differed by at most 7% from the median, in three profiles.

| option that was not built | reason |
| --- | --- |
| Count each wait for a mutex as work | Equal helpers that hold a mutex have phases too, and a lock of Python looks like a queue. |
| Compare the helpers' stacks | It would also separate equally long sleeps with and without the lock, which are still missed. But it needs a capture of each helper in each sample. |

**Two ranks on one core.** They were `cpu_waiters`, but the summary began with "No rank". The first guess was to name all `cpu_waiters` whose waits differ by 15 points. That named ranks of two recorded balanced jobs:
another job took one rank's core for seven periods, and 6 ranks shared 4 cores unevenly. Now the CPU wait must be 15 points above the median in every period, and four times the median.
**Both conditions were chosen on these recordings.** Another process that takes a rank's core for a whole profile still gets that rank named, with the right cause.

The summary's shares exclude waits for a CPU, and the table's do not: 70% against 32% in one job. The summary now says so.

In one rerun, which is not blind, the 20 programs gave 10 of 10 and 0 of 10. Of four new variants of the mutex program, both balanced ones named nobody, and a helper that computes with the mutex was named.
A helper that sleeps 60 ms with the mutex and 100 ms without, against 100 ms in the others, was **missed**: the weights of such sleeps differ too little.

## A second blind test

Another tester (a model) wrote 20 new programs, and ran each once on d4754f65, on four cores that other work disturbed. **8 of 10 stragglers were named, so the target of 9 is still missed,**
and nobody in the 10 balanced ones. In both misses, a quarter of the time was a wait for a CPU, and the tree showed the cause on the right rank only.

- Rank 0 writes a snapshot every 20 steps, and works 74% of the time against 38-54%. That did not exceed the variation over time.
- A telemetry thread sleeps while it holds a mutex. The lengths of helpers' sleeps did not separate it, so that change fitted the first test's program more than its kind.

One right rank got a wrong frame as its cause, because `gc.collect()` has no Python frame of its own.

## 160,000 nodes

`tgfs profile --duration 2s` took 7-16 s. It reads three times, and each read cost a simulated node 1.1 ms of CPU time, twelve times as much as its stacks. The filter allocated
and hashed a string for each frame of each member, and kept a member's times in a `std::map`. It now compares a frame with its caller's first callee before any hash, and copies each
new frame once. With a cheaper simulated file, that took a read of 3,000 nodes from about 3.4 s of CPU time to 2.1 (one run each), and left a flat profile. The command also omits its second read if
the first has ended late. Together, with that day's other changes, on 33 machines: 5.0, 3.1 and 3.2 s, against 7.1, 5.6 and 5.5 for a2555a5f. All six were complete.

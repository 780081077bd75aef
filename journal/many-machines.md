# What differed on many machines

The machines are virtual. Their network is a tunnel that uses their own cores, with round trips of 2 ms or more, and
their speeds differ by up to 2x. [benchmarks.md](../docs/benchmarks.md#real-ranks-on-many-machines) has the method.

## 512,000 real ranks on 1,000 machines

Commit f6da5fd ran on 999 machines with one core, and one with eight that also had the front end and the clients: 16,000
node servers and 1,032 relays. One rank of each machine spun, and so did the culprit: 1,001 in all. The others slept.
Times are in ms. Each cell has a run of 200 samples, then one of 100; the last three rows have a tenth of those.

| measure | p50 | p99 | worst |
| --- | --- | --- | --- |
| Floor beside the job (500 samples, between the two runs) | 78 | 120 | 133 |
| Read | 115, 104 | 152, 147 | 156, 147 |
| **Open plus read** | 149, 146 | 208, 230 | 240, 230 |
| Open plus read after every rank has run | 334, 343 | | 492, 430 |
| `stop` | 607, 591 | | 786, 636 |
| `resume` | 287, 262 | | 417, 315 |

| measure (once each) | figure |
| --- | --- |
| Launch to first answer | 11.4 s, of which 9.1 s until every daemon was up. The 10 s of the simulated cluster are missed. |
| The cold first open plus read | 2.24 s, complete |
| Read from the 15.5 MB executable | 0.70-0.80 MB a machine, 759 MB on the 998 that reported. The resolvers read 5.2 MB of symbols, libc's included. |
| One machine's capture of its 512 stacks, median and slowest machine | 10.7 and 20.7 ms; 153 and 286 ms after every rank has run |
| `tgfs diagnose` | 21.0 s; `hung`, with the culprit as its only suspect |
| `tgfs stacks --format folded` | 0.25 s |
| Peak memory of the front end before the faults | 236 MB |

Every result was complete and right. The target for the p99 was 2.5x the floor's plus one machine's capture: 311 ms,
and 454 ms after every rank has run. The first is **met**. The second was met in one run and missed in the other, by the
worst of 20 samples. Two things qualify that. The floor is four times that of the simulated run on idle cores (17 and
30 ms), against which the target would be missed; why it rose that much was not profiled. And 511 of a machine's 512
stacks are reused, which a job whose ranks all spin does not allow.

Four clients then made 553 operations in 150 s, 141 of them signals to real ranks. The history had no violation, and the
511,488 surviving ranks had each counted a number of signals that the reports allow.

| fault | results | slowest operation |
| --- | --- | --- |
| A relay killed, and another paused for 5 s, at each level | All complete | 0.8 s; 1.2 s before any fault |
| A machine with an upper relay lost | At most 512 ranks absent, as many as it had | 1.9 s |
| 100 machines partitioned for about 35 s | At most 51,200 more absent, as many as they had; all returned | 3.2 s |

## The same job with one sampler, shared trips and joins through relays

In one run of dabdf21, open plus read took 241 ms at p50 and 355 at p99, against a floor of 31 and 125. (5,120,000 simulated ranks on 32 machines took
159 ms against 50, on 8b5febc.)

| target | result |
| --- | --- |
| p99 without reuse within 2.5x the floor's plus the median machine's capture, 444 ms | Met: 355. The floor's p99 was four times its p50, which makes this target lenient. |
| Launch to first answer in 10 s | Met: 3.9 |
| A right diagnosis in 10 s | Met: 4.4 |
| The cold first read within 3x a warm one without reuse | **Missed:** 5.9x |

On 40 machines the cold read took 280 ms, or 2.2x. In the large run we profiled the front end's machine and one with an upper relay. The front
end used less than one of its cores during that read. The other machine's daemons used 31%, 69% and 38% of its core in the three seconds of
the launch, with a flat profile. The read begins when the last node server has joined, so we infer that it waits for the slowest machine to prepare its 512 ranks.

Two rehearsals on 40 machines each found a fault. In the first, a diagnosis took over 14 s, because every sample listed the descriptors of every
sleeping rank, and `stop` visited all earlier stops for each rank. In the second, `stop` was [partial after 3 s](one-sampler.md#mpich). `stop` is still
five times as slow as `resume`: a thread polls for each rank's stop.

## What the rehearsals found

**A sleeping rank cost 280 us of CPU time.** With 512 ranks on one core, half of which the spinning rank takes, a read took
305 ms on 8 machines. The profile was flat, and more than half of it in the kernel. No single call was worth
removing, so 244f681 skips them all for a main thread whose `schedstat` has not changed. On 32 machines a read then took
55 ms, on 185b230, which has other changes too. The switch counts in `status` were the first idea. They grow only when a thread leaves its
CPU, so they need a second file to exclude a thread that is about to sleep again; the count in `schedstat` grows on arrival.

**The diagnosis depended on luck on a saturated core.** One of three runs said `undetermined`. A read sampled a loop for
60 ms, and there each sample waits for the scheduler, so a repeated state was seen only by chance. A starved read now
goes on until it has 16 samples, for up to 0.8 s. All seven later diagnoses were right.

**Readahead decides the bytes read.** The machines came with 8 MiB of it, so the first pages of `.eh_frame` brought in 8.2 MB
on each. With Linux's default of 128 KiB, which the large run used, it is 0.77 MB.

**The first measure of a capture was wrong.** It took 2 s, more than a whole read, because `Entry::read` resolves every name
again. `tgfs_capture_bench` calls the batch sampler instead.

## The tail, on 48 machines with 1,536 real ranks

Each machine had one node server and two cores for its 32 ranks; the front end had six more. Open plus read, in ms:

| spinning ranks | code | samples | p50 | p90 | p99 |
| --- | --- | --- | --- | --- | --- |
| 2 a machine | c328a07, alternating with the next row | 200, twice | 37, 39 | 45, 48 | 126, 136 |
| | 244f681 | 200, twice | 20, 18 | 27, 24 | 99, 101 |
| | As 0593e53, without the first read | 700, then 300 | 21, 17 | 26 | 33, 34 |
| | Floor | 1,000 | 10.5 | | 26 (worst 93) |
| All 32 | c328a07 | 60 | 141 | 181 | 255 |
| | 244f681: jobs of 4 ranks, canceled after 50 ms | 60 | 211 | 270 | 401 |
| | Jobs of 32, canceled after 50 ms | 60 | 228 | 307 | 957 |
| | Jobs of 32, canceled after 500 ms | 60 | 133 | 188 | 1,142 |
| | **Jobs of 4, canceled after 500 ms** (0593e53) | 60, then 150 | 149, 155 | 203 | 279, 868 |
| | Floor | 500 | 9.2 | | 22 (worst 113) |

The earlier 41 and 129 ms reappear with one spinning rank a core. In the first two rows the p99 is the second worst
sample, and the cold first read is among the samples. To find the other outliers, a real-time thread on each core logged its own
delays. In 700 reads one took more than 50 ms, 153, and began 10 ms before the only logged delay: one core did not run for
102 ms. So that outlier was the machine's, and the floor has such samples too. Over warm reads the p99 is 1.3x the floor's.

With 16 spinning ranks a core, a rank stops only when it gets a CPU, and each holds it for a tick of 4 ms. A round of the
run queue thus outlasted the 50 ms after which a joint capture was canceled, and every rank was read twice. That made the
new code 1.5x slower than c328a07. With 500 ms it is about as fast, still far from the floor, and its outliers near 1 s are
not explained. Not tried: keeping the stopped ranks stopped while others still arrive, which would empty the run queue.

## 512,000 simulated ranks on 1,000 machines

On commit 74e3bc0, with idle cores, the floor was 17.2 ms at p50 and 30.0 ms at p99. A read took 33-35 and 69-76 ms, and an
open plus a read 57-68 and 144-146 ms. Launch to first answer took 6.1 s.

### Rehearsal: 40 machines, 640 node servers

The floor was 7.6 ms at p50 and 11.9 ms at p99. A read took 14.3 and 45 ms, and an open plus a read 28 and 48 ms.
Four clients then made 3,480 calls in 75 s, during two relay kills, a relay pause, 20 ms of delay with 2% loss on four
machines, a lost machine, and a partition of four machines. The history had no violation, and no partial result before
the machine was lost.

### Differences from one machine

- **The critical path decides, not the total work.** A read took half as long as on 32 shared cores. It took 10-12 ms
  more than a `stop`, for merging, moving and rendering the labels; that is now a third of its time.
- **The tail is further from the floor.** No run had a hedge or retry at the front end. The tail was not profiled.
  Each upper relay shares one core with 16 node servers, their relay and the tunnel of its machine's network.
- **A lost machine is silent.** On loopback a dead daemon refuses connections at once. Here each loss cost the calls in
  progress the 3 s of the failure detector, and its daemons stay `suspect`, never `down`.
- **A partition is found level by level.** Calls took up to their deadline for about 15 s, much of which the
  partition itself took to reach all machines. The front end made 219 hedges and 8,497 retries in the whole run.
- **Bypassing needs first contact.** This network can delay the first packet between two machines by seconds, which
  was expected to hurt dialing on demand. The slowest call during the relay faults took 371 ms.
- **Joins were not the limit** that they were expected to be: 17,032 daemons joined one front end within 6 s.

A third benchmark run hit the time limit of its command, because checking each answer takes far longer than reading it,
and gave no figures.

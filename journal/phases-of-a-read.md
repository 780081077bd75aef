# Where the time of the main job goes

## Questions

One machine can't run 160,000 node servers, and has no slow or lost machines. So these runs use 32 machines of 8 cores, and one more
for the front end and the client:

1. How far from the limit is an open plus read at 16,000 and 160,000 nodes, and in which phase is the time spent?
2. Are the machines busy or waiting, and why are the last ones last?
3. What do the launch, 16 readers, a cut-off machine and a paused machine cost?

## Method

`tgfs up --front-end-only` starts the front end, and each other machine a contiguous share of each level of the tree. The job has 32 ranks a node, in 40 scattered
stacks of 4 KB. The client reads `jobs/sim/@all:format=json/stack` through the mount, and a model checks every answer.

**The limit** is measured, on the same machines before and after: a tree of as many processes that digests the same stacks over plain TCP, and merges, encrypts and renders
nothing. So it has the machines' slowness too.

A phase is taken from each machine's TCP segments (`tcpdump`), by their sizes: requests have 160-162 bytes, heartbeats fewer and replies more. The shares come from 499 CPU
samples a second on every core (`perf`). The machines are virtual, differ in speed, and their network is a tunnel that runs on their own cores.

## Before the changes: a2555a5f

Times are in ms from `open()`. A pair is the median read, then the slowest.

| | 16,000 nodes, 100 reads | 160,000 nodes, 40 reads |
| --- | --- | --- |
| **The limit,** p50 / p99 of 40 rounds | 21 / 32; 24 / 49 | 125 / 345 |
| **Without recorders,** p50 / worst of each run | 52 / 101; 64 / 104; 64 / 96 | 474 / 844; 474 / 1,225 |
| d55b0bcb, between the last two | 57 / 101 | Lost (below) |
| The request has reached half of the machines; 90%; all | 2, 2; 3, 4; 6, 6 | 6, 20; 8, 22; 13, 25 |
| Their daemons have it | 10, 10; 20, 21; 40, 58 | 100, 127; 202, 367; 359, 592 |
| Their daemons have replied | 11, 12; 25, 26; 42, 102 | 108, 130; 214, 368; 360, 593 |
| Their last merged reply has left | 13, 13; 31, 26; 45, 105 | 138, 169; 278, 494; 358, 595 |
| `open()` has returned; the last byte | 48, 108; 51, 111 | 362, 601; 442, 1,135 |
| The long tail, from 90% to the last machine | 14 | 80 |
| Up to the 90%: computing; sending and receiving; scheduling | 14%; 10%; 5% | 17%; 13%; 7% |
| The tunnel and the recorders; no sample | 3%; 4% | 9%; 6% |
| Idle, waiting for the slowest machines; read from disks | 63%; 0 MiB | 49%; 0 MiB |
| The last machine: no sample; tgfs; idle | 31%; 32%; 32% | 37%; 42%; 11% |
| CPU time that the hypervisor withheld: the usual last machines; the median one | 13% and 8%; 1% | 39%, 30% and 10%; 2% |
| The front end's CPU time for a read | 7-9 | 99 |

So a read takes 2.5-2.7 times the limit at 16,000 nodes, and 3.8 times at 160,000.

**It is the tail, and the last ones are slower machines.** Half of the machines are done after 26-31% of the time. Two machines were last in 84 of 100 reads, and three in 31 of 40.
A node's read can't move, so three things remain: less CPU time for each daemon, no extra work for a slow machine, and less serial work after the last reply. Today a slow machine gets extra
work: without any fault, the front end counted 18 hedges and 1,047 discarded replies in about 120 reads at 160,000 nodes. After the open, the median read needed another 80 ms, and the slowest 534.

| 160,000 nodes, once each | result |
| --- | --- |
| Launch to first answer; the first read | 18.8 s; 2,115 ms |
| 16 readers, 0.1 s apart, three times | 567-3,459 ms, median 2,340 |
| A machine with 5,000 nodes is cut off | One read of 1,372 ms |
| That machine's programs are paused | **Three reads of 4.5-4.8 s,** and one of 1.7 s after the pause |

All 141 reads during those faults had every healthy rank. A second limit at 160,000 nodes, a launch of d55b0bcb and a profile were run too, but their output was lost with the machines:
the disk that should have received it was full.

## After the changes

The same questions, for the changed code in turn with d55b0bcb and 0.4.0.

Another set of machines ran 53d944ad. Its limit rose from 12 to 22 ms within two minutes, so at 16,000 nodes the builds can't be told apart.

| | 16,000 nodes, 100 reads | 160,000 nodes, 40 reads |
| --- | --- | --- |
| **The limit,** p50 / p99, before and after each round | 12 / 30; 18 / 27; 16 / 44; 22 / 36 | 129 / 179; 106 / 178; 120 / 196; 141 / 206 |
| **Without recorders,** p50 / worst of 40 and of 7 reads | 32 / 50; 55 / 75; 42 / 75 | 282 / 367; 292 / 419; 278 / 500 |
| d55b0bcb, after each of those | 28 / 51; 28 / 52; 55 / 77 | 337 / 574; 324 / 897; 214 / 364 |
| 0.4.0, after that | Not run | 540 / 641; 687 / 1,460; 620 / 1,049 |
| The request has reached half of the machines; 90%; all | 3, 2; 5, 4; 11, 10 | 6, 6; 8, 7; 12, 31 |
| Their daemons have it | 12, 12; 26, 29; 50, 101 | 97, 101; 156, 166; 325, 529 |
| Their daemons have replied | 14, 14; 29, 29; 55, 127 | 101, 106; 157, 167; 328, 538 |
| Their last merged reply has left | 18, 19; 37, 34; 60, 128 | 125, 124; 218, 541; 334, 542 |
| `open()` has returned; the last byte | 66, 136; 72, 138 | 338, 545; 378, 579 |
| The long tail, from 90% to the last machine | 23 | 116 |
| Up to the 90%: computing; sending and receiving; scheduling | 11%; 10%; 5% | 20%; 17%; 9% |
| The tunnel and the recorders; no sample | 3%; 5% | 10%; 5% |
| Idle, waiting for the slowest machines; read from disks | 67%; 0 MiB | 39%; 0 MiB |
| The last machine: no sample; tgfs; idle | 36%; 29%; 31% | 30%; 46%; 11% |
| CPU time that the hypervisor withheld: the usual last machines; the median one | 17%, 13% and 13%; 1% | 29%; 1% |
| The front end's CPU time for a read | 8-9 | 50-64; d55b0bcb 56-76 |
| Replies that the front end discarded in each launch | 0 | 0, 0, 0; d55b0bcb 152, 65, 132 |

**The cliffs are gone, and the typical read is no faster.** The slowest read now ends 34 ms after its open, against 534, and a slow machine gets no repeated work. One machine, from which the hypervisor withheld 29%,
was last in 32 of 40 reads.

On one idle machine with 32 cores, three alternating runs at 16,000 nodes gave a p50 of 69.4, 67.6 and 68.6 ms for f1b48d3f, and 68.1, 67.6 and 64.4 for d55b0bcb. The limit was 27-31.

## The targets

H is the healthy p99 of the same launch. A ratio uses the mean of the limits before and after.

| target | result | what stands in the way |
| --- | --- | --- |
| p50 within 2 limits | **Missed:** 2.2-3.2 at 16,000 nodes, and 2.1-2.6 at 160,000 | The daemons' CPU time alone is [2.0-2.2 limits](prefetch-bound.md), and the last machine is idle for only 11% of a read at 160,000 nodes. A perfect prefetch would save 3 of 92 us a node. Records outside libssl would save 15%, and are rejected for security. |
| p99 within 2.5 of the limit's | The worst reads took 1.8-2.1 and 2.1-2.5. In a later series of 39 at 160,000 nodes, **2.7**. | The same |
| The worst read at most that of 0.4.0 | Met: 0.3-0.6 times | |
| A cut-off machine with a top relay: H + 1.2 s | Met in four of five cuts: 1,101 (H = 492), and 1,119, 1,185 and 1,176 (H = 265). **Missed once:** 1,791, and then 1,005 (H = 556). | The nodes are given up 0.9-1.0 s after the read's start, so 0.2 s remain. The second wait of the miss is not explained: its log was not kept, and three repetitions did not show it. |
| With `stragglers=skip`: H + 250 ms | [Met](shared-machines.md#measured), twice | |
| The reads after the first that met a paused machine: 1.2 H | Met: one read of 4,697, then at most 495 (H = 556) | |
| Launch to first answer in 10 s | Met [in ten launches](launch-at-scale.md#ten-launches), and missed on a more crowded cluster | CPU time that the hypervisor withholds from one machine |
| The first read within 2 later ones | Met in six of those ten, with 1.2-1.6. **Missed in four,** with 2.2-2.9. | See [there](launch-at-scale.md#ten-launches). |
| 16 readers, 0.1 s apart: 2 H | Met: 304-902 (H = 556) | |
| 30 spinning ranks within 1.5 limits | **Missed:** 2.2-2.9 | [The parts outside the sampling](spinning-ranks.md) take 1.4 limits. |
| The largest target | [Met](largest-target.md), except in the first two seconds after a launch | |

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

# The targets of a read

An index of each target, and of the entries that have the profile, the roofline and the built designs of each miss. **Only the front end's memory and the
repeated read of PyTorch ranks are met.** Results are in ms, from [the series below](#one-series-on-an-idle-machine) unless they link to another.

| target | result | profile and roofline | built designs |
| --- | --- | --- | --- |
| 16,000 nodes: 1.5 floors, and 2 at p99 | [71-85 and 77-432](#against-040); the floor takes about 28 | [The kernel, OpenSSL and the digests alone take 1.5 floors](hot-path.md#profile-and-roofline) | [A prepared read](hot-path.md#second-design-a-prepared-read), [other record libraries](hot-path.md#third-design-another-library), [only datagrams](daemon-profile.md#each-change-by-itself), [a working set, a direct read and coalesced replies](working-set.md#designs), [profile-guided optimization](#profile-guided-optimization) |
| 160,000 nodes: the same | [On many machines](largest-jobs.md) | The same daemons, and [the serial part](serial-part.md#timeline) | [Subtrees by machine](fan-out.md#one-subtree-for-each-machine), [a cached member table](membership-cache.md), [ten for the serial part](serial-part.md#designs) |
| 4,096 nodes: twice the speed of tuned MRNet | 1.1-1.2 times | [Below](#mrnet) | Those of the first row, and [a fan-out of 64](hot-path.md#result) |
| 1,024 nodes: ahead of MRNet | 1.1-1.2 times its time | [Below](#mrnet) | [Six for the serial part](serial-part.md#targets), [a private record layer](daemon-cost.md#records-outside-libssl) |
| The training job: 2 floors | 2.5-3.2 at 16,000 hosts; [32,768](largest-jobs.md) | [One stack a rank already takes 2.1 floors](thread-merging.md#the-training-job-misses-2x-its-floor) | [Lists of stacks](thread-merging.md#a-content-as-a-list-of-stacks), [runs of equal threads](hot-path.md#the-training-job) |
| Its front end: below 512 MiB | **Met:** 35 MiB at 16,000 hosts | | |
| 30 spinning ranks: 1.5 floors and 80 us | 2.0-2.3 floors, 119-138 us | [Below](#spinning-ranks), and [a timeline](one-sampler.md#the-roofline) | [Kept timers](unchanged-threads.md#timers), [one worker, a timer that stays armed, and affinities](one-sampler.md#results) |
| Without perf events: 2 floors | 3.3-3.9 floors | [Below](#spinning-ranks), and [the waits for a core](spare-tracers.md#stopped-threads) | [Spare tracers and a late resume](spare-tracers.md#stopped-threads), [a joint release](one-sampler.md#workers-without-perf-events) |
| 8 PyTorch ranks: 10 times the speed of py-spy | **Met** by later reads: 12-16 times. The first: 1.5-1.9 times on 32 cores, and 8 on three | [A quarter of its CPU time is necessary](spare-tracers.md#the-first-read-of-a-training-job) | [Inherited mappings, a proof by counters, and hints by role](spare-tracers.md#the-first-read-of-a-training-job) |
| The first read at 160,000 nodes: 1.5 later ones | [Missed](largest-jobs.md#the-first-read-at-160000-nodes) | There | There, and [two more](serial-part.md#the-first-read-and-the-diagnosis-at-160000-nodes) |
| `stop` and `resume` of 512 ranks: 2.5 times `kill` | [Missed](spare-tracers.md#a-stop-of-512-ranks): 9.9-11.0 times on an idle Xeon, on d4754f65 | There: the reads of `status` alone exceed it | There: one scan for a write, and fewer opens |

The other slow operations have their own entries: [`find` and Python's sets](serial-part.md#labels-in-vectors-and-pythons-sets), [one rank by its job's path](pruning.md),
and [large files](file-transfers.md).

## One series on an idle machine

108d38b5 and 0.4.0 took turns on a 32-core AMD EPYC VM. Each read followed a `step`, and every answer was checked. A cell has the p50 of each launch, in order.

| open plus read | 0.4.0 | 108d38b5 | the same without probes |
| --- | --- | --- | --- |
| 16,000 nodes, 20 reads | 83.2, 78.8, 83.6, 74.3, 68.9, 63.7 | 84.6, 72.3, 72.2, 74.2, 68.4, 66.0 | 82.2, 79.6, 70.1, 73.8, 67.9, 66.1 |
| Their worst | 94, 85, 126, 78, 78, 71 | 91, 79, 77, 82, 76, 69 | 89, 88, 74, 77, 75, 74 |
| CPU time of a `step` and a read: node server; relays, in us a node | 126; 90 | 129; 92 | 126; 89 |
| 4,096 nodes, 40 reads | 17.4, 18.6, 16.5 | 18.3, 19.6, 17.0 | 18.1, 18.8, 16.9 |
| 1,024 nodes, 60 reads | 6.6, 7.1, 5.8 | 6.8, 7.2, 6.0 | 6.7, 7.1, 5.9 |

**The regression that was not reproduced.** Three launches of e33156db had taken 71-83 ms at p50 and 92-130 at p99, against 67-75 and 73-95 for 0.4.0. We suspected the
probes, the checks of silent hosts and the relays' early flush, so at 16,000 nodes the last column lacks all three. But a read sends only 85 datagrams and 2 SYNs beside
50,000 segments, wakes a node server as often as in 0.4.0, and caused no bypass. Launches of one build differ by 20 ms. In the first two rounds, the host withheld
27 s of CPU time, and the client's reads after the open took 11-15 ms instead of 6. The earlier series fits that drift, which three launches can't resolve.

**A smaller one is real:** 3-5% at 4,096 nodes and 1-3% at 1,024, in every pair. Without the probes and their bookkeeping, 1-4% and 0-2% remain. They are the
price of [repairing lost packets](packet-loss.md). On a Xeon, side by side, a node server took 2.6 us less than in 0.4.0, and the relays 0.7 more.

**A wrong guess.** The two atomic exchanges in `tls_scratch.cpp` have 1.2 us in the profile. Plain stores gained 0.1 us, and reference counts without atomic
instructions 0.2 more. The exchanges only wait for earlier cache misses.

## MRNet

MRNet 5.0.1 was built with `-O3` and without its timers. Its static lightweight back ends bypass the stream layer, its filter counts its children, and it sends one
class byte a rank and caches contents by digest. It has no TLS, deadlines, accounting or FUSE, and opens nothing. It took turns with the launches above, on the same stacks.

| p50 | the better of two topologies | with the JSON rendered | tgfs, open plus read | launch of MRNet, s |
| --- | --- | --- | --- | --- |
| 1,024 nodes: 32 x 32 or 8 x 8 x 16 | 6.2, 6.1, 4.9 | 6.7, 6.7, 5.3 | 6.8, 7.2, 6.0 | 0.4-0.5 |
| 4,096 nodes: 8 x 16 x 32, not 16 x 16 x 16 | 20.7, 23.1, 19.0 | 21.8, 24.8, 20.9 | 18.3, 19.6, 17.0 | 8.6-10.7 |

**Roofline.** Twice MRNet's speed is 9.5-11.5 ms at 4,096 nodes. A `step` and a read take 191-216 us a node, so on 32 cores a read takes at least 12 ms. The kernel, OpenSSL
and the digests are [70% of that](hot-path.md#profile-and-roofline), and the serial part adds 1.4 ms or more. That leaves about 1 ms for all the code of relays and node servers.
At 1,024 nodes the gap of 0.6-1.1 ms is less than [the serial part](serial-part.md#timeline), of which half is the mount and the client.

## Spinning ranks

| 30 ranks, 200 reads | p50 | floor | us a rank |
| --- | --- | --- | --- |
| C | 2.06, 2.50, 1.94 | 1.05, 1.24, 0.83 | 122, 138, 119 |
| Python | 3.78, 4.51, 3.23 | 1.03, 1.16, 0.97 | 268, 299, 254 |
| C without perf events | 3.92, 4.46, 3.43 | 1.05, 1.14, 1.03 | 137, 158, 127 |

**Profile** of the node server for the first row, in 5,425 samples: arming the timers 26%, reads under `/proc` 8%, futexes 8%, `PROCMAP_QUERY` 3%, other system calls 8%, and
user code 47%, in which no function exceeds 2.6%. **Roofline:** the kernel alone takes 65 us a rank, so 80 us would leave 15 for unwinding 45 frames, the text and the protocol, instead of 57.
Without perf events, two workers share 3.8-4.7 ms of CPU time, and the client, the mount and the event loops [add 1 ms](one-sampler.md#the-roofline). That is 2.9-3.4 ms, where two floors
are 2.1-2.3, and more workers [preempt each other](one-sampler.md#workers-without-perf-events).

## The training job

All 4,608,000 stacks took 101.5, 90.6 and 81.4 ms, beside floors of 31.8, 35.8 and 28.0, and the first read 129-173. A node server took 101-118 us, against 55-68 for the main threads.
All threads of 8 real ranks took 42-43 ms at first and then 3.9-6.5. py-spy took 64-81 ms, and 703-877 with native frames, which tgfs always has.

## Profile-guided optimization

The 181 files that have a function of `hot_functions.ld` were compiled with GCC 12's `-fprofile-generate`, and ran 400 steps and reads on 96 nodes. Daemons end with `_exit`, so
`-Wl,--wrap=_exit` called `__gcov_dump`. They were then compiled with `-fprofile-use -fprofile-correction --param=hot-bb-count-fraction=1000000`. Both builds got a fresh order of
functions. `bench/run compare-cpu` ran four clusters of 300 nodes for each, twice, on three cores of a loaded Xeon.

| | ordered code, KB | node server, us | relays, us a node |
| --- | --- | --- | --- |
| Without | 564 | 45.7, 44.1 | 28.1, 27.4 |
| With | 352 | 45.3, 44.0 | 29.1, 28.1 |

We expected several us from the denser code. It gains nothing, and would double the time of a build, so it is not used. A stale order was not a cause either: a fresh one gained 0.2 us.

## Against the first version

c328a07 and 28f953b0 took turns on an idle 32-core AMD EPYC VM: 16,000 nodes, 20 reads after a `step`, every answer checked. The host withheld 30 s of CPU time in the last two runs of 28f953b0.

| p50 in ms | c328a07 | 28f953b0 |
| --- | --- | --- |
| Open plus read | 133, 124, 138 | 71, 81, 88 |
| A read of an open descriptor | 70, 66, 72 | 67, 78, 85 |
| The first open plus read | 242, 196, 238 | 94, 102, 105 |
| `tgfs stacks` | 226, 247, 216 | 83, 90, 93 |
| One rank; its worst read | 60, 66, 62; 66-77 | 2.3, 2.4, 2.2; 107-112 |

## Against 0.4.0

The same method, with six launches each, for the last change of the product. The medians of the p50 are 73.9 and 77.1 ms, so the read is 4% slower, within the range of 0.4.0.
The worst read of 432 ms is not explained. The host withheld 25 s of CPU time in the last run of d4754f65.

| ms | 0.4.0 | d4754f65 |
| --- | --- | --- |
| Open plus read, p50 | 69, 78, 70, 80, 75, 73 | 76, 78, 76, 78, 71, 85 |
| The worst of 20 | 75, 83, 75, 90, 78, 79 | 85, 85, **432**, 84, 77, 101 |
| The first | 85-96 | 87-111 |
| `tgfs stacks`, p50 | 81-91 | 80-94 |
| One rank, p50; worst | 65-77; 70-85 | 1.7-2.4; 95-124 |

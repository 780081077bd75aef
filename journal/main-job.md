# The main job against the floor

The tag `baseline` is commit `4612f9e8c1270de03ecf06c987f2178362cdad83`. It already had digests, packed labels and
one-pass rendering, so little was left to gain: [performance.md](../docs/performance.md) has the figures. A read misses
1.5x the floor narrowly, and an open plus a read misses 2.5x.

## Profile

`perf record -a` over 60 reads of 4,000 nodes on 8 cores, which is the density of 16,000 on 32 and gave the same
latency. The machine has no hardware counters.

| share of all samples | read | open |
| --- | --- | --- |
| Kernel, including the next two rows | 66% | 64% |
| Idle | 10% | 7% |
| The guest's page-aging thread | 7% | 7% |
| `tgfsd`, OpenSSL included | 28% | 27% |
| libc | 6% | 8% |

The profile is flat. The largest user functions are the digest (2.8%), libev's poll (2.6%) and the `epoll_wait`
wrapper (2.0%). The last two do almost nothing, but are the first code after a wakeup, so their time is probably cache
and TLB misses. [daemon-cost.md](daemon-cost.md) lists what was tried against that.

## Prefetching the node's heap

The guess was that a node's misses are dependent, so that loading its whole heap at the wakeup would overlap them.
Same machine, 30 samples a run, the variants in turn; p50 in ms for each run that was recorded.

| variant | read | open | stop and resume |
| --- | --- | --- | --- |
| Unchanged | 68, 67 | 68, 61, 68 | 59, 52, 59 |
| `operator new` from one contiguous 100 KB arena | 62, 63, 71 | 66, 58, 71 | 57, 57, 55 |
| The arena, prefetched at each wakeup | 59, 58, 61 | 63, 60, 65 | 50, 57, 61 |
| The same, and one address in each 32 KB of the program | 70, 74 | 62, 65 | 60, 61 |

The third row gains about 12% on a read, and nothing beyond the noise elsewhere. The worst read of each arena run
was slower (115-139 ms against 106-120). This loop did not check answers. The variant might just reach the read target,
but not the open plus read target, and needs a hand-written, thread-safe global allocator. It was not kept:
`alternatives/arena-prefetch.patch`.

## Why an open plus a read misses

It is two trips, each above the floor, so it cannot be under 2.5x unless each is under 1.25x. Reading during the open
would make it one trip. That was rejected: a read must see the members as they are when it is called.

[one-round-trip.md](one-round-trip.md) has the design that later replaced this decision.

## Against release 0.2.0

Commit 9ecf531 alternated with 0.2.0 (commit 0965db2) and 4612f9e: 16,000 simulated nodes on 32 cores, 200 checked samples a run.
A cell is the range of three runs, in ms.

| Measure | 4612f9e | 0.2.0 | 9ecf531 | Against the floor |
| --- | --- | --- | --- | --- |
| Floor, p50 and p99 | 26-27, 30-31 | 27-29, 30-34 | 25-27, 27-30 | |
| **Open plus read, p50** | 127-140 | 81-88 | 61-64 | 2.40-2.45x |
| Open plus read, p99 | 140-156 | 91-99 | 68-72 | 2.37-2.50x |
| Read of an open group, p50 | 67-79 | 71-77 | 58-62 | 2.28-2.36x |
| First open plus read after launch | 188-221 | 88-95 | 77-81 | |
| Open plus read of one rank, p50 of 20 | 57-62 | 1.3-1.4 | 56-60 | |
| `tgfs stacks --format folded`, p50 of 5 | 260-271 | 101-106 | 72-76 | |
| Operation during which a relay is killed, worst of 4 | | 102-121 | 97-116 | |
| The same while the relay holds replies | | 149-156 | 179-373 | |
| Operation during which a relay is paused, worst of 4 | | 296-310 | 149-166 | |
| Launch to first answer, s | 6.3-6.5 | 3.4-3.7 | 2.1-2.2 | |
| Bytes into the front end for a read, KB | 399 | 399 | 399-401 | |

Two rows are slower than in 0.2.0. Opening one rank now asks every node, to detect a rank that two nodes claim.
For a relay that is killed while it holds replies, the cause is unknown.

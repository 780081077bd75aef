# Bulk messages

## Problem

One client read 16 MiB over a link of 10 Mbit/s with a round trip of 300 ms, and another client's `resume` timed out behind it
(`distant_large_read_fails_other_clients_resume.sh`). A link was one queue, with megabytes of it in the kernel.

## Design

Large writes, fetched contents and very large replies form a second byte stream, which travels in chunks of one TLS record between the
other frames. `TCP_NOTSENT_LOWAT` keeps 64 KiB in the kernel, so that is what a message waits for, besides the network's own queue. A link
sends two chunks in each turn of the event loop, so a relay that forwards a write to 32 children keeps answering.

A second connection for each link was not built. It doubles the handshakes and descriptors, and gives the failure detector two
states for one peer.

**Order.** A message can overtake a bulk message, but not the reverse. Promise 4 never depended on a link's order: a daemon runs a request
only while the newest session state lists its operation. Routes did, since each is encoded against the previous one on the link. So a
request that carries a new route is never bulk, and a relay keeps a link's last four routes for the requests that a new one has overtaken.
After more it closes the link, and the parent repeats the request. The deterministic simulator lets messages overtake bulk messages.

## Cost

Two alternating runs of three operations each, on 4 cores of a loaded machine, at 64 nodes with a fan-out of 8, in seconds:

| | before | after |
| --- | --- | --- |
| `tgfs read` of 40 MB from one node | 0.31-0.46 | 0.37-0.53 |
| `tgfs cp` of 2 MiB to all | 0.22-0.29 | 0.23-0.38 |

**What failed.** The first version made `large_read_fails_other_reads.sh` fail. The kernel's buffer had held half of the fetch window
outside the memory budget. In the link's queue the window counted in full, and took the 8 MiB that a large read leaves to other reads. The
first 4 MiB of a daemon's queued bulk messages therefore do not count.

## Pauses instead of pacing

[Pacing](admission.md#paced-writes) made each copy four times slower for 10 s after any read, also after the launch's own, and still missed its target. Now a
write runs at full speed, and stops while a read crosses the tree. The front end puts the expected duration of the read into its request, and each relay sends no
large request for that long. A relay cannot use its own part of the read instead, because the other subtrees share the processors and links for longer.
Pauses take at most two thirds of the time, and end when a write has used half of its timeout.

800 nodes on 5 cores of a loaded Xeon, `tgfs cp` of 2 MiB into tmpfs, and a read every 50 ms on average. One run each; a read alone took 11-24 ms (p50).

| design | one copy in s | read p50 / worst in ms |
| --- | --- | --- |
| Paced | 4.7-5.1 | 23 / 109 |
| Neither | 1.1 | 147 / 259 |
| Pauses, with all links of a relay advancing together | 1.6-2.2 | 49 / 245 |
| One link at a time, without pauses | 1.7-2.0, on a busier machine | 98 / 332 |
| **Pauses, and one link at a time** | 1.4-1.6; 1.6-2.2 | 28 / 101; 32 / 168 |

**The wrong guess** was that a pause empties the tree. With all links advancing together, each node has input when the read arrives, and all nodes write their files at
the same moment. `BackgroundSender` therefore finishes one link before it starts the next.

One or two reads during each copy remain slow. The probable cause is its first and last request, which are small, but make each node create, flush and rename a file.

Chunks now leave four at a time with `MSG_MORE`, and are copied twice less. At 512 nodes, a copy without readers took 0.84-0.89 s, against 1.07 before (unpaced)
and 0.73-0.85 for 0.4.0. Bursts of 2, 8 and 16 chunks were no faster.

On 12 cores of an idle EPYC with 2,000 nodes, three alternating launches. A read alone has a p99 of 22-25 ms, so **the target of twice that is missed**.
Pacing had given 123-354 ms on a machine whose reads alone took 34-62, and in the table above its tail is shorter. Pauses trade that for copies that are 2.5 to 4 times faster.

| | copy alone, s | copy beside reads, s | read p50, ms | read p99, ms |
| --- | --- | --- | --- | --- |
| 0.4.0 (20-23 reads) | 1.5-2.1 | 1.7-2.2 | 105-121 | 733-850 |
| Pauses (231-255 reads) | 1.5-1.9 | 2.8-4.2 | 48-51 | 182-231 |

## The tail beside a copy

A timeline of the reads within each copy, and CPU samples by the time since a read's start, showed five causes. Each row adds one change. The runs are single, on four cores of a
loaded Xeon, with 80 to 200 reads; times are in ms.

| nodes | cause | change | beside the copy: p50 / p90 / p99 | alone: p50 / p99 |
| --- | --- | --- | --- | --- |
| 1,000, ext4 | | None | 54 / 149 / 489 | 29 / 45 |
| | The open, the last write and the close make all nodes work at once. The close frees the old file on the event loops, and travels with the next read. | A leaf relay sends all requests of an `upload/` group in the background. The last write frees the old file. | 43 / 89 / 181 | 20 / 31 |
| 1,000, tmpfs | A read that outlasts its pause takes three times as long. | It asks for four times its expected duration, and a `PauseLimit` to the relays returns the rest. | 48 / 59 / 76 | 25 / 34 |
| 2,000, tmpfs | | The same | 116 / 187 / 314 | 43 / 55 |
| | **Each open plus read crossed the tree twice,** because any pending write dropped the open's sample. | A write to `upload/` does not. | 65 / 117 / 158 | 39 / 42 |
| | The pause waits in run queues behind relays that send for a whole time slice. | A sleep of 20 us after each link | 49 / 72 / 161 | 39 / 44 |
| | The same | The sleep is 16 times the relay's scheduling delay above 3 ms. | 49 / 63 / 85 | 47 / 60 |

**Wrong guesses.** We took the constant factor of two for cold caches, until the samples showed two waves of digests. A smoothed scheduling delay reacts too late at the start
of each part (p99 110-122). Without the minimal sleep, the p99 was 200. `sched_yield` was as good as that sleep, but costs a time slice beside a spinning rank. Short time slices for the relays gained nothing.

Threads at idle priority were not built: one TLS stream carries both kinds of messages, and ranks that spin on every core would starve the copy.

The sleeps apply only for 250 ms after a pause. Otherwise a copy alone on an oversubscribed host would give its time to processes that do not back off. So an isolated read still meets long run queues:
with 0.6 s between 50 reads at 2,000 nodes, their p50 / p99 was 65 / 185 (before 107 / 448), and 46 / 71 alone.

A link that waits for its turn now has no stall timeout: at many nodes, a part can take longer than those 10 s.

8,000 nodes on 30 cores of that machine, 2 MiB into tmpfs, three alternating launches. The new code had 300 reads beside the copy and 100 alone, the old 100-120 and 30-50.

| | read alone: p50; p99 | beside the copy: p50; p99 | second copy alone, s | copy beside reads, s |
| --- | --- | --- | --- | --- |
| bfa5512c | 48, 42, 45; 71, 55, 54 | 104, 81, 88; 719, 674, 577 | 5.0, 4.1, 4.3 | 10.8, 7.8, 10.8 |
| 76cfcf67 | 65, 53, 45; 102, 79, 53 | 60, 64, 53; 108, 114, 107 | 6.3, 5.2, 4.3 | 10.6, 11.4, 8.3 |

The ratios of the p99 are 1.1, 1.4 and 2.0, and the last launch was the least disturbed. The copy alone varies with the reads alone, so we attribute its difference to other load.
`bench/run broadcast --mib 40` took 1.11-1.15 times its busiest link, and 1.11-1.13 before.

16,000 nodes were not measured: with a worker thread each, they need more than this machine's 32,768 PIDs. There the benchmark's reads would take about 70% of the time, which is
more than the pauses may. At 2,000 nodes with reads at least that frequent, the p99 was 323 ms with that limit, in a disturbed run, and 86 with a limit of four fifths. We kept two thirds, which the docs promise to a write.

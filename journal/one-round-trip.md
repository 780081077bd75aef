# One round trip

## Problem

An open plus a read crossed the tree twice, and a cold one three times: 118 ms at 16,000 nodes, against a floor of 28 ms.
[main-job.md](main-job.md) had rejected a read during the open, because a read must see the members as they are when it is
called. That now holds to within 10 ms for a plain open of stacks, and a caller that reads at once says so with a flag.

## Design

The first read is a second operation with its own number, which the open's request names. Each node enters it in its
ledger, so retries, the fetch of contents and symbol questions work as for any read. The open's reply waits at most 25 ms
for it. The read call is then an ordinary read that starts with the results it has, and asks only the other nodes.

One operation with two deadlines was not built: relays would have needed two covered sets that finish at different
times. The cost of the chosen design is a second request for a node whose read is slow, where it matters least.

The simulator found that the completing read must keep the first read's node deadline. Otherwise a symbol answer reached
only some nodes in time and split a class. An end-to-end test found that a node no longer recognized `cat proc/@all/stack`
as its own caller, which waits in `open` and has no descriptor yet. So a plain open samples only the stacks of ranks.

A node first counted the read's budget from the receipt of the open. A member that took 0.6 s for `where` and 0.6 s for the
read then timed out under `timeout=1s`, which 0.1.0 read completely. The budget now starts when the node has its members.

## Each change by itself

CPU time for an open plus a read, in us a node, of 1,000 simulated nodes: four clusters took turns, on a 32-core machine
that ran other work, so only the CPU times are usable.

| build | node server | relay | front end |
| --- | --- | --- | --- |
| c328a07 | 110.1 | 49.6 | 4.68 |
| The open carries the read, and all other changes since c328a07, such as records in libssl | 79.4 | 32.3 | 3.62 |
| Relays join the open's records | 77.7 | 32.6 | 3.38 |
| Eight labels unpacked at a time; sets allocated once | 76.2 | 31.8 | 3.11 |

The last two rows change only the front end; the other columns show the noise.

| change | measure | before | after |
| --- | --- | --- | --- |
| Labels and sets, as above | Front end's CPU for 512,000 members on 100 nodes | 7.0 ms | 6.0 ms |
| Long sets bypass the JSON parser and the general range parser | CPU of `tgfs stacks --format folded`, 512,000 ranks | 88 ms | 35 ms |
| A read of `system/version` at the end of the launch | CPU and page faults of a node in the first read (later: 83 us) | 237 us, 17 | 145 us, 7 |
| Simulated nodes also map their stacks at the start | The same | 145 us, 7 | 115 us, 2 |

The last two move work into the launch, and do not remove it: launch to first answer rose from 2.8-3.4 s to 3.5 s, with
all other changes since c328a07. The folded format now asks for counts only, which was not measured by itself.

## Cold contents

Pushing every content had doubled the first read ([content-transfer.md](content-transfer.md)), because each simulated node
has about 14 stacks of 4 KB. A real node of a hung job has two or three short ones. So the first read of a path lets a node
attach its contents if they total at most 8 KiB, or its share of 256 KiB in a small session. The benchmark's workload is
above that from five nodes on, and still fetches, from at most 40 nodes. The gain, one round trip, was not measured on a
network; the simulator checks that the trip is gone.

## Result

Dedicated 32-core machine, simulated ranks, `bench/run interfaces --placement uneven`, seeds 700-702, c328a07 and ef5c580 in
turn. Each cell is the range of three runs' medians, in ms.

| 16,000 nodes | c328a07 | ef5c580 |
| --- | --- | --- |
| Floor | | 27.5-29.1 |
| Open plus read on the mount | 118-122 | 85-91 |
| The first one | 176-203 | 100-114 |
| `tgfs stacks --no-cut --format folded` | 189-194 | 90-96 |
| `tgfs stacks --no-cut`, 18 MB of text | 463-501 | 309-338 |
| One rank ([rank-locations.md](rank-locations.md)) | 53-56 | 1.4-2.2 |

Block placement, seeds 800-802, the baseline 4612f9e and ef5c580 in turn, with 11 and 101 opens a run (7 reads). The floor
is from another series on a machine of the same kind: 6.6-7.3 ms at 4,096 nodes, and 26.7-28.5 ms (p99 29.6-31.8) at 16,000.

| ms, 4612f9e -> ef5c580 | 1,024 nodes | 4,096 | 16,000 |
| --- | --- | --- | --- |
| Open plus read, p50 | 12.2-12.6 -> 7.3-7.9 | 39-42 -> 24-25 | 139-153 -> 86-93 |
| Its p99, ef5c580 only | 8.4-9.0 | 26-30 | 95-100 |
| The first one | 17-19 -> 11 | 55-62 -> 28-32 | 207-220 -> 125-154 |
| Read of an open group, p50 | 6.1-6.5 -> 5.8-6.5 | 21-22 -> 19-21 | 73-82 -> 72-80 |

Here the first one takes 1.5-1.7 times the later ones, and so misses 1.3. A later read is no faster than the baseline's.

Tuned MRNet ran in turn with tgfs only on a machine with 40-125 other runnable processes, where both took 4-15 times as
long as on an idle one. tgfs's open plus read was ahead in 5 of 8 pairs at 1,024 nodes and in 4 of 6 at 4,096, which decides
nothing. On idle machines MRNet's read had taken 4.7 and 17.6 ms, not side by side with the figures above, so tgfs is probably
still 1.6 and 1.4 times slower. A later run side by side on an idle machine (eb4447c) gave 1.5 times slower at 1,024 nodes, and
3-7% faster at 4,096, where MRNet took 21 ms.

The read of an open group at 16,000 nodes became slower than on c328a07: 75-78 ms against 62-69, alternating. libssl's records
explain 14% of CPU time; the rest was not attributed. The first read after launch took 98, 215 and 264 ms in those three runs.

## Why it misses twice the floor

The daemons share the cores, so four fifths of the latency is their CPU time divided by 32. Twice the floor allows 112 us a node.
The kernel's part of one message each way, which is nearly all of the floor's 56 us, is the same. A node server's profile
is flat: 43% kernel, about 9% the expansion of the path, 7% `malloc` and `free`, 5% digests, and libssl spread over dozens
of functions. Each is a cache or TLB miss in a process that last ran 16,000 processes ago. [daemon-cost.md](daemon-cost.md)
has the changes that would gain 9-13% each, and why they are not kept. None of this is on the critical path of a cluster,
where the nodes work in parallel.

The front end's work is not overlapped with the replies. All subtrees share the cores and finish together, and a set can
be folded only when every label is known. The work was shortened instead. Of what remains, folding is 29% and the copies
into the caller's buffer are about 18%.

`tgfs stacks` in the text format still takes a second trip for the stopped ranks, and without a job's name one for the
listing. The state of a rank is in `status`, and a request reads one file of each member.

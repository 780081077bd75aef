# The cost of one message in a daemon

## Problem

A read wakes every node server once, with cold caches. The first version already made the fewest system calls
that an event loop can (`epoll_wait`, one read and one write, by `strace`), yet a read took 68 us of CPU in a
node server and 36 us a child in its relay. At 16,000 nodes on 32 cores that alone is 52 ms.

## Method

Two clusters of 1,024 nodes ran side by side, one with the change, and took turns at 15 reads for 6 to 10
rounds. The figure is CPU time a read, from `/proc/PID/schedstat`. The machine (32 virtual cores, AMD EPYC) ran
other work throughout, so latencies varied by a factor of two, while paired CPU times repeated within about 2%.
It has no hardware counters. A cell with several values has one for each pair of clusters.

## Each change by itself

| change | node server | relay | kept |
| --- | --- | --- | --- |
| No encryption at all, as a bound | -17%, -16% | -22%, -24% | |
| **Records protected outside libssl** | **-13%, -13%, -10%** | **-22%, -20%, -19%** | at first: see below |
| ChaCha20-Poly1305 instead of AES-128-GCM | -2% | +1% | no |
| libssl without read-ahead (two reads a record) | -2% | -2% | |
| `SSL_MODE_RELEASE_BUFFERS` | +7% | +1% | no |
| `poll` instead of `epoll` | +2% | +1% | no |
| Reno instead of BBR | -1%, -1%, -2% | +1%, 0%, -4% | no |
| Not position-independent, `-z now` | 0%, +1%, -2% | -1%, +1%, -1% | no: loses ASLR |
| glibc linked statically too | -3% | -2% | no: `dlopen` and name lookup then need the build's glibc |
| LTO | 0%, 0%, +2% | +2%, -3%, +1% | no |
| The 600 hottest functions ordered first (gold) | -1%, -1%, -1% | 0%, +1%, 0% | no |
| Text on huge pages (`MADV_COLLAPSE`) | -9% | -2% | no: 6 MB resident, cheap only where daemons share a machine |
| The heap's free chunks filled before `fork` | 0% | -1% | no |
| `malloc` without its thread cache | -3%, -2%, +2% | 0%, +1%, +2% | no |
| `SCHED_BATCH` | -4% | -9% | no: see below |

`--gc-sections` and static libraries other than glibc were on throughout, and were not measured separately.

**The wrong guess** was that the number of touched pages decides the cost. A read touched 26 heap pages;
filling the free chunks made that 19 and changed nothing, and neither did any layout of the code. The evidence
against it came from the relay, where libssl cost 8 us a child although its code is hot there. That leaves
dependent cache misses on each link's state: the `SSL` object, its BIO, two buffers and two cipher contexts.

## Records outside libssl

In the first release, libssl did the handshake and was then freed. A link kept two keys, two initialization vectors
and two sequence numbers, 80 bytes, and all links shared one cipher context that got a new key for each record. The
bytes on the wire were still TLS 1.3. The price was about 150 lines of security-relevant code, with no support for
KeyUpdate. Kernel TLS makes the same split, but this kernel does not offer it, and a cluster's need not.

No fault was found in it, but a site's security review will not accept a private record layer for that gain. Since
9eb577c libssl frames the records again. `alternatives/own-record-layer.patch` applies to that commit and undoes it.
`bench/run main --nodes 1024 --samples 200` and `bench/run idle --nodes 1024`, alternately on an idle machine:

| | own records | libssl |
| --- | --- | --- |
| read, p50 in ms | 5.63, 5.40, 6.06 | 6.59, 7.00, 6.65 |
| read, p99 in ms | 9.4, 11.4, 8.3 | 14.0, 9.5, 10.7 |
| open and read, p50 in ms | 11.2, 10.7, 11.2 | 12.4, 13.6, 12.6 |
| first open and read in ms | 17.2, 14.9, 17.1 | 27.2, 32.5, 19.9 |
| CPU time of the whole run in s | 194, 186, 198 | 215, 228, 220 |
| PSS of a node server in KB | 350, 350, 354 | 352, 354, 348 |
| PSS of a relay in KB | 1,714, 1,678, 1,689 | 1,811, 1,785, 1,809 |

libssl keeps its buffers, since releasing them cost CPU time (above), and reads ahead, so a short message takes one
system call. Read-ahead can leave records in libssl that no socket event announces. Instead of a timer for those, a
read turns read-ahead off while its own buffer still has room for all that libssl can hold.

## Scheduling policy

`SCHED_BATCH` keeps a woken child from preempting its parent in the middle of the fan-out. The policy was switched
in a running cluster, three times in turn:

| | normal | batch | normal with a 100 us slice |
| --- | --- | --- | --- |
| 16,000 nodes on one machine, read p50 | 76.7 ms | 69.5 ms (nodes only: 68.5; relays only: 72.2) | not run |
| 4 nodes, each on a core with a spinning process, p50 / p99 | 1.4 / 6.4 ms | 3.6 / 9.2 ms | 1.6 / 7.8 ms |

The second row is the real case, a hung job, so the policy stays as inherited. The gain in the first exists only
because the daemons share a machine.

## An open with its first read

An open plus a read costs a node server three system calls and 33 allocations up to its reply, and a relay one write and one
read for each child. The close of the previous group costs no message. Four clusters took turns as above; the figures are
CPU time for an operation, and each row includes those above it.

| change | node server with 32 ranks, 500 nodes | with 3,200 ranks, 10 nodes |
| --- | --- | --- |
| None | 76.9 us | 1,163 us |
| `split_name` returns its parts without a copy that stalls on store forwarding (4a7149f) | 76.2 | 1,125 |
| Simulated processes in one array instead of a deque (cff1bd8) | 74.7 | 1,012 |
| The search for a simulated rank first tries the successor of the last match (cff1bd8) | 73.3 | 897 |

The first gain is within the noise at 32 ranks. The other two make the simulation cheaper, and do nothing for a real node.

At 16,000 nodes on a dedicated 32-core machine, d755234 and b12589e in turn, with 60 operations a run on a block placement:

| | d755234 | b12589e |
| --- | --- | --- |
| Open plus read, p50 in ms | 87.8, 85.6, 84.1, 83.8 | 82.1, 82.0, 81.8, 82.8 |
| Node server, us | 96.8, 95.5, 92.5, 92.1 | 89.8, 89.2, 88.8, 89.9 |
| Relays, us a node | 44.7, 44.2, 43.6, 43.4 | 43.1, 43.2, 42.7, 43.2 |

The host delayed the virtual CPUs in the first two runs of d755234, so the gain is about 2%. The daemons' 133 us a node are 66 ms
on 32 cores. In the other 16 ms some cores are idle; the front end's one thread uses 8 ms of CPU time.

Two changes to the folding of 512,000 labels were not kept. The front end took 7.11 and 7.03 ms in two series. With the
neighboring labels in registers it took 6.96 and 6.93 ms, a gain of 0.15% of the operation. With four counters for each label as well, it
took 7.15 and 7.14 ms; the compiler did not unroll that loop.

**A third TCP segment.** By `OutSegs` in a private network namespace with 200 nodes, an operation sends 2.0 segments for each
daemon after a pause of 0 or 25 ms, and 3.0 after one of 80 ms. That fits the delayed acknowledgment of 40 ms: a request that follows
sooner acknowledges the previous reply. So at 16,000 nodes, operations of 82 ms probably send half as many segments again as the
floor's rounds of 28 ms. The cost was not measured, and nothing was changed, since a user's reads are seconds apart.

What is left of a node server's profile at 2,000 nodes: 20% the context switch, 6% `malloc` and `free` (mostly the cache
miss on a free chunk), 5% the return from `epoll_wait`, 3.5% digests, and no other function of the daemon above 2%.

## What remains of a read

[cold-caches.md](cold-caches.md) continues this entry.

A node server takes 56 us at 2,048 nodes and 63-65 us at 16,000: 45% in the kernel, 5% in OpenSSL, 5% in digests,
and 9% in the first two user functions after the wakeup. A relay takes 27-29 us a child, 74% of it in the kernel.

An idle simulated node server has 0.32 MB PSS and uses 0.006% of a core. A node server that shares its program
with no other process but a front end has 4.0 MB PSS, of which 1.1 MB is anonymous and the rest is clean file pages.
By `smaps`, the program's text is 4.4 MB resident and 2.4 MB of the PSS; the anonymous part is mostly 468 KB of
relocated constants and 456 KB of heap. Unmapping the text with `madvise` would lower the figure but free nothing, since
the pages stay in the page cache, so it was not done. A smaller program for node servers alone is not built.

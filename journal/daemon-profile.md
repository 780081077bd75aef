# A daemon's profile against the floor

Continues [working-set.md](working-set.md). The target was an open plus read within 1.5 times the floor at 16,000 nodes. It is missed.

## Profile

`perf record -e cpu-clock` of 80 reads at 2,000 nodes on 4 cores of a loaded machine, at 161195b0, in us a node:

| | kernel | OpenSSL | tgfs | libc | digests |
| --- | --- | --- | --- | --- | --- |
| Node server | 36.0 | 11.4 | 21.4 | 7.4 | 3.9 |
| Relays | 34.6 | 11.8 | 13.4 | 5.8 | |

The largest single items are the wakeup of a child in its relay (9 us) and the context switch in the node server (7 us). No function of
tgfs takes more than 2.2 us.

**Roofline.** The kernel is 48% of the 146 us, and equals the floor, as [cold-caches.md](cold-caches.md) found. With OpenSSL and the digests,
that is 1.4 times the floor before any of tgfs's own code runs. The target would need the other 48 us cut to 8, and no serial part.

## Each change by itself

Clusters of 500 nodes ran side by side and took turns, in four to six launches on 4 cores of a loaded machine. A figure is the mean CPU time
of a node server plus its share of the relays, from `/proc/PID/schedstat`. A difference below 3 us is not established.

| change | before | after | kept |
| --- | --- | --- | --- |
| Each record acknowledges the input, instead of a `TIOCOUTQ` whenever the copy of the output reaches 1 KiB (8012aa38) | 100.3 | 94.8 | yes |
| A fresh order of the hot functions (161195b0) | 102.2 | 100.0 | yes |
| Compact heaps of 256 and 48 KiB, because those of 128 and 40 KiB are full | 94.4 | 95.5 | no |
| OpenSSL's allocations of up to 64 bytes from the compact heap | 94.8 | 97.9 | no |
| Those of up to 8,000 bytes, which includes the connection | 94.8 | 100.7 | no |
| All messages only in datagrams, without any repair | 94.8 | 92.8 | no |

The last three are in [a patch](alternatives/datagrams-only-and-tls-heap.patch) for 8012aa38. The code before the repair of lost packets and the new
failure detector took 96.0 in the series of the first row, 97.8 in that of the second, and 91.4 in that of the third. So about 3 us more remain, in the relays.

**The wrong guess** was that TCP is much of the kernel's share. The last row bounds what a transport of datagrams can gain with one system call
for each message: about 2%. The cost is in waking a process with cold caches. What remains is libssl's 23 us, of which a
[private record layer](daemon-cost.md) saved about half, and a relay's scattered state for each link.

# The hot path, and what is left of it

Continues [daemon-profile.md](daemon-profile.md), and [read-targets.md](read-targets.md) has later figures. The targets were an open plus read within 1.5 times the floor at 16,000 nodes, twice the
speed of tuned MRNet at 4,096, and the training job within twice its floor. **All three are missed.**

## Method

As in `bench/run compare-cpu`, three clusters of each variant ran side by side and took turns at single reads, so each read found cold caches. A figure is the CPU time of a node server
plus its share of the relays, in us. Two machines were used: an idle AMD EPYC (clusters of 1,024 nodes on 8 cores; 100 us a node), and a loaded Intel Xeon
(256 or 512 nodes on 5 cores; 65 to 80 us). Clusters of one variant differ by up to 4 us on the first and 1.5 on the second. Separate launches of 16,000 nodes
drift by 10 us, and ranked no variant.

## Profile and roofline

`perf record -e cpu-clock` at 16,000 nodes on the EPYC, with the first two changes below, scaled to that build's 116 us:

| | kernel | OpenSSL | libc | digests | tgfs |
| --- | --- | --- | --- | --- | --- |
| Node server | 32 | 9 | 4 | 6 | 21 |
| Relays | 27 | 7 | 2 | | 8 |

The floor took 27.4 ms, or 55 us a node, so 1.5 times allows 82 us with no serial part. The kernel, OpenSSL and the digests alone are 81. The largest items are the
wakeup of a child (10 us) and its context switch (6 us), which the floor pays too.

A node server runs about 60,000 instructions, 23,000 of them in digests, on 1,220 lines of code, a third of which are OpenSSL's. With only 8 nodes on one
core, whose data stays in its L2 cache, it still takes two thirds of its time. So most of the cost is the first execution of code after a context switch, and not data.

## Each change by itself

| change | EPYC | Xeon | kept |
| --- | --- | --- | --- |
| OpenSSL's built-in AES-GCM instead of the provider's, through an `ENGINE` | -1.6 | -2.1 | yes. OpenSSL 4 lacks it, and then uses the provider's. |
| Record buffers that all links share (`tls_scratch.h`) | -0.9 | -0.5 | yes, also for 33 KB less a link |
| No prefetch of the stack | -2.7 | -0.2 | yes |
| Only the functions of each read in `hot_functions.ld`, those of node servers first | | -1.3 | yes |
| Simulated jobs copy their view of the table, whose stacks are aligned | | -0.6 | yes |
| A prefetch of the page tables of the code; also of libc's | +0.6; -0.4 | -1.4; -2.3 | no |
| `epoll_wait` as an inline system call, with those prefetches | -1.1 | -0.9 | no |
| The program on huge pages | -1.9 | -2.2 to -4.7 | no: only for a simulation, and constants become executable |
| The workload table, or a relay's heap, on a huge page | -1.6 for the heap | -0.4; -0.4 | no |
| Reno instead of BBR | -0.4 | -0.3 | no |
| `TCP_QUICKACK` after each reply, instead of the delayed third segment | | +1 to +7 | no |
| `SCHED_BATCH` | -3.1 | -2.4 | no: [slower beside spinning ranks](daemon-cost.md) |
| For 36 files: errors marked cold; `-O2`; both with LTO and `-fno-plt` | | -0.5; +1.1; +1.9 | no |
| `--fan-out 64` | -6.3 | -1.5 to -2.7 | no: see the result |

[A patch](alternatives/huge-pages-and-inline-wait.patch) has the switches for the huge pages, the inline call, Reno and the scheduling.

## Second design: a prepared read

The plan was a node server that keeps a repeated open ready, and touches a few contiguous lines. [Its bound](alternatives/replayed-read.patch) was built
first: a node that decodes the request, digests its members and replies, with no ledger, group, version check, memory budget or retained contents. It
took 39.2 and 38.3 us against 42.3 and 41.3 (Xeon). **The whole of the node server's protocol costs 3 us,** 5% of the sum, and a correct version would keep half of it.
So it was not built, and neither was a read without allocations: those come from the compact heap, and take 0.3 us.

## Third design: another library

[A tree of 1,024 leaves](alternatives/record-libraries.patch) exchanged 128 and 400 bytes through each library, three times in turn on the Xeon.

| records | us a leaf | why not |
| --- | --- | --- |
| Plain TCP | 24-26 | |
| libssl 3.0, without the changes above | 42-46 | |
| GnuTLS 3.7 | 37-39 | Debian has no static p11-kit, and the programs may need only glibc. About half of its lead is now gone. |
| Mbed TLS 4.1 (conda-forge) | 52-57 | Slower |
| libsodium's `secretstream` | 28-37 | It is no TLS, so the key exchange and the framing would be a private protocol. |

## The training job

| change | a node server on the Xeon, of 85 us |
| --- | --- |
| A run of equal threads is compared with that of the previous process as a whole, and the table stores the text of constant threads | -9 |
| The same without the prefetch of the new text | -5 |
| On top of the first row, no search for the end of a thread within its common prefix with the previous process | 0; not kept |

A node still takes 25 us more than for one stack a rank: 9 to write 64 KB of text into cold memory, and 10 to search and compare it. The floor shares its bytes.

## Wrong guesses

- That the allocations and the layers of the node server matter. See the second design.
- That page walks dominate. The prefetches that hide them gained 2 us on one processor, and nothing on the other.
- That the third segment is expensive because it finds cold sockets. Sending it at once cost more.

## Result

0.4.0 (45240b1) and the code of 69b5d942 with a fresh order of functions took turns on the idle EPYC, with three launches each. Every answer was checked, except at
1,024 and 4,096 nodes and with `--fan-out`, where one in 26 or 51 was. Cells are ms.

| open plus read, p50 | 0.4.0 | now | with `--fan-out 64` | floor |
| --- | --- | --- | --- | --- |
| 16,000 nodes, 20 reads, each after a `step` | 68.9, 68.8, 69.6 | 67.6, 70.8, 69.6 | | 26.6-27.8 |
| The first one | 85.9, 86.0, 85.3 | 93.8, 88.1, 90.4 | | |
| 16,000 nodes, 16 reads in a row | | 65.8, 65.5, 64.6 | 64.9, 63.0, 63.5 | |
| 4,096 nodes | 19.0, 18.4, 17.5 | 19.0, 19.9, 20.4 | 18.4, 18.0, 18.6 | |
| 1,024 nodes | 6.6, 6.3, 6.3 | 6.1, 6.6, 6.5 | 6.6, 7.1, 6.8 | |
| The training job at 16,000 nodes | | 86.4, 86.2, 86.8 | | 28.5-30.0 |

So the read takes 2.5 times the floor, **as in 0.4.0**, and up to 16% longer than that release at 4,096 nodes. Side by side with fc02d378 on the Xeon, the CPU time fell by
6-8%, and by 11% for the training job. That only pays for what the repair of lost packets and the failure detector had added. On the EPYC, the training job is no faster than in
[an earlier series](thread-merging.md), where it took 84-89 ms beside a floor of 27-28. The front end peaked at 34 MiB. MRNet was not run again.

A fan-out of 64 gains 1-4% at 16,000 nodes and 3-10% at 4,096, and loses 5-8% at 1,024. The default stays 32, for which the bounds of bypasses were measured.

## Next

Only three things are large: libssl (about 15 us, of which [a private record layer](daemon-cost.md) or kernel TLS would save most), the relays' fixed cost, which a wider tree
spreads, and the time in which cores are idle. None of them is on the critical path of a cluster with one node server a host.

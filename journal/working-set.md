# A daemon's working set

## Problem

An open plus a read took 2.5 to 3.6 times the floor, and its profile was flat ([cold-caches.md](cold-caches.md)). With 2,000 nodes on
4 cores, a node server and its share of the relays took 106 us: 49 in the kernel, 40 in the node server's user code and 17 in the
relays'. The whole floor took 54 us. OpenSSL and the digests are part of the user code.

## What a cold access costs

The floor's leaves timed these accesses after each wakeup, at the same density, on AMD EPYC virtual machines:

| access | us |
| --- | --- |
| 240 dependent cache lines on 4, 30 or 16 pages | 54, 63, 83 |
| The 30 pages after a prefetch of one line of each | 46 |
| The 4 and the 16 pages after a prefetch of all their lines | 6.5, 9.8 |
| 128 calls on pages 64 KiB apart; on adjacent pages; within 16 pages | 11.6, 4.6, 1.1 |

A dependent miss costs 0.25 us, about as much as the prefetch of a whole page. So lines decide, not pages, and a prefetch pays if the
data is dense. Prefetching all 66 private pages of a node server cost 15 us and saved 13.

## Designs

1. **A contiguous working set** (kept). The event loop's thread allocates from one block, of 40 KiB in a node server and 128 KiB in a
   relay, and from `malloc` beyond it. Each wakeup prefetches the block and the stack. A generated linker script puts the functions of a
   read together, in 0.5 of 10 MB. Unlike the arena of [main-job.md](main-job.md), it takes no lock: other threads only return blocks.
2. **A direct read** (kept). Stacks that are at hand, as those of sleeping threads are, need no batch, scheduler or closures. At the first
   other member the read starts again on the general path, and later reads stay there until one needs no worker. A node also keeps four
   expansions, because each open of `ctl` between two reads had evicted the only one.
3. **Coalesced replies** ([patch](alternatives/reply-coalescing.patch) for c725fd2). As the floor does, a relay waits for one child, for
   up to 1 ms, and then takes all replies together.
4. **One subtree for each machine** ([fan-out.md](fan-out.md)), measured again, and still rejected: a real cluster gains nothing by it.

## Each change by itself

Clusters of 500 or 1,000 nodes took turns on idle 4-core machines. A figure is the difference in CPU time between the means of 16 to 23
launches, out of 90 to 114 us a node. One below 1.5 us is not established.

| change | us a node | kept |
| --- | --- | --- |
| The compact heap and its prefetch | -4.7 | yes |
| Ordered functions | -4.6 | yes |
| The direct read | -3.8 | yes |
| A prefetch of each TLS connection's allocations, through OpenSSL's allocator hooks ([patch](alternatives/tls-prefetch.patch) for 9f4cd27) | -1.2, -1.5 | no: it depends on the names of OpenSSL's source files |
| The prefetch of the stack's lines, within the first row | 0.3 | yes |
| A prefetch of the page tables of the ordered functions; of libc's functions; of the cipher's descriptor | -2.8; -1.8; -2.5 | no: with the next two rows they gained only 2.5 together |
| A reply that is constructed in place | -1.8 | no |
| A prefetch of each content as soon as its member is read | 0.3 | no |
| The workload table on a huge page | -1.3 | no |
| Coalesced replies, one launch each of 256, 500 and 1,024 nodes on 8 cores | 2.0, 1.7, 2.8 | no |
| `TCP_QUICKACK` off after each request, likewise | 1.3, 3.1, 3.7 | no |

The four expansions, `-z now`, and four ways in the cache of the communication cut were not measured by themselves.

**Wrong guesses.** That a relay wakes for each reply: it wakes 5 to 7 times for 32. That upper relays starve among 5,000 runnable node
servers: with 40,000 nodes on 8 machines, `SCHED_FIFO` for them gave 130 ms against 123-125. That OpenSSL's cost is its data: it runs
about 11,000 instructions for a request and a reply, and the prefetch saved little.

No other TLS library was built. Debian 12's BoringSSL has no static archive, its Mbed TLS is 2.28, which lacks TLS 1.3, and wolfSSL is
under the GPL. Unix sockets between daemons of one host were not built either, since only a simulation would gain.

## Results

Open plus read, p50 in ms, with one value for each launch. All variants are commit c725fd2, and launched in turn. Design 1 here
includes the prefetch of TLS allocations. Design 2 is on top of 1, and designs 3 and 4 are each on top of 2.

- On 33 machines of 8 cores, a launch took 100 samples at 16,000 nodes and 15 at 160,000, and every answer was checked. The cause of
  the two reads of 450 ms was not found.
- On one machine of 32 cores, a launch took 21, 30 or 80 samples, from the largest size to the smallest, and its last answer was checked.
  The host withheld at most 0.4% of the processors' time. An earlier series, in which it withheld 12-18%, ranked no design and was discarded.
- Designs 1 and 2 each gain in all three rounds at 16,000 nodes, and nothing at 1,024. Design 3 gains nothing consistently. The kept code, which
  lacks the TLS prefetch, took 63.1-68.0, 17.4-20.4 and 6.6-7.2 ms in the same rounds.
- On 8 cores with 1,024 nodes, the kept code took 16.1-22.9 ms, and tuned MRNet's best topology 16.2-20.6. tgfs was ahead in four of six
  rounds, and 5% and 11% behind in the others. MRNet was not run again on 32 cores, where a quarter of the operation is serial.

The kernel's part alone still equals the floor. Before design 2, a node server ran 42,000 instructions on 1,600 cache lines for a read.

| target | limit | none | 1: working set | 2: direct read | 3: coalescing | 4: subtrees |
| --- | --- | --- | --- | --- | --- | --- |
| 160,000 nodes on 33 machines, p50 | 138 | 217 | 178 | 167 | not run | 160 |
| The same, p99 | 256 | 293 | 208 | 455 | not run | 450 |
| 16,000 nodes on 33 machines, p50 | 20.1 | 35.0, 32.3 | 33.0, 31.2 | 30.6, 29.6 | 30.8, 30.9 | 28.4 |
| The same, p99 | 42.1 | 52.0, 52.8 | 49.0, 42.2 | 44.2, 49.0 | 44.4, 52.9 | 52.7 |
| 16,000 nodes on one machine, p50 | 55.2, 63.7, 55.3 | 75.9, 72.2, 71.9 | 71.2, 71.4, 65.9 | 69.1, 68.1, 63.4 | 69.4, 64.3, 64.9 | |
| The same, worst | 83, 99, 78 | 81, 83, 77 | 78, 76, 72 | 73, 73, 69 | 73, 77, 67 | |
| 4,096 nodes, p50 | MRNet | 20.4, 19.5, 19.5 | 18.7, 18.5, 18.9 | 19.3, 18.8, 17.7 | 20.8, 18.5, 18.1 | |
| 1,024 nodes, p50 | MRNet | 7.1, 6.9, 6.7 | 7.0, 6.9, 6.7 | 7.2, 6.8, 6.8 | 7.1, 7.1, 6.8 | |

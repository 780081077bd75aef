# A read with cold caches

## Problem

At 16,000 simulated nodes on 32 cores, an open plus a read of 0965db2 took three times the floor, and a later read was a fifth
slower than on c328a07. The profile was flat ([daemon-cost.md](daemon-cost.md)), so this entry counts what a read touches.

## Method

- **Counts** are from `valgrind --tool=lackey --trace-mem=yes` on one node server, between two calls of `epoll_wait`.
- **Single changes** were measured as CPU time from `/proc/PID/schedstat`. Up to eight clusters of 1,000 or 1,500 nodes took turns,
  on a machine that ran other work. Two clusters of one build differ by up to 3%, so a smaller gain is not established.
- **Latencies** are from a dedicated 32-core machine.

| one warm open plus read in a node server | 05c9dd6 | fd40090 |
| --- | --- | --- |
| System calls | 3 | 3 |
| Instructions, without the 46,000 of the digests | 83,000 | 50,000 |
| Heap and library data: cache lines, pages | 377, 46 | 314, 32 |
| Stack: cache lines | 246 | 195 |
| Code: cache lines, pages | 2,085, 192 | 1,563, 159 |

In the profile, a single load from an object on a page that the operation has not yet touched costs about 0.5 us. These are
virtual machines, so that probably includes a walk of the host's page tables.

**The bound.** A node server that only decodes the request and sends its previous reply again took 60 us, against 97. So the
kernel, libssl and the event loop are 60% of a node server, and with the relay's 43 us they alone use up twice the floor.

## Each change by itself

| change | node server | relay | kept |
| --- | --- | --- | --- |
| `epoll_wait` without a timeout, and one lazily armed timerfd, instead of libev | -6% | -2% | yes |
| One result handler instead of a closure in each layer | -5% | | yes |
| Reuse of the expansion while the job's version is unchanged | -14% | | yes |
| `recv` and `send` instead of `read` and `write`, a flat table of links, a small record buffer | -1% | -3% | yes |
| The heap's gaps filled before each simulated daemon is forked | -4%, and 275 KB of dirty memory instead of 353 | 0% | yes |
| Members read in a loop, without the scheduler and the query client | -3% | | no: only simulated files could use it |
| OpenSSL's legacy AES-GCM through an engine, without `OSSL_PARAM` lists | -4% | -2% | no: see below |
| Functions ordered by a profile (lld) | -4% | -2% | no: see below |
| Text on huge pages | -6% | -3% | no: nothing on the dedicated machine, and it makes constants executable |
| `SCHED_BATCH` | -8%, +2% | -3%, -1% | no: nothing at 16,000 nodes, 0.4 ms at 1,024 |
| LTO and `-fno-plt` for the 30 files of the path | -3%, -6% | 0% | no: near the noise |
| `-Os` for 19 of them | +5% | +3% | no |
| mimalloc; tcmalloc | +14%; -2% | 0%; -4% | no |
| A prefetch of the stack; of one line of each private heap page; of all their lines | -3%; 0%; +10% | 0% | no |
| `TCP_QUICKACK` off after each send; Reno; `SSL_MODE_RELEASE_BUFFERS` in relays | within the noise | within the noise | no |

libev passes a timeout to every wait, even without a timer. With 500 daemons on each core, the kernel's tree of timers has its
nodes on 500 cold kernel stacks, which is the likely cost. The replacement is about 90 lines longer than the wrapper of libev was.

The reuse of an expansion does nothing for a user's first open. A real node server still scans its processes at each open, and its
version is a digest of the job's ranks and processes. A cheaper walk would serve a first open too, but the walk's own functions
were only 5% of the profile; the rest was allocation and pointer chasing around it.

Filling the heap's gaps had gained nothing in daemon-cost.md. This time it cut the private heap pages from 66 to 43.

**Wrong guesses.** That the size of the code decides: `-Os` was slower. That prefetching pages would hide their walks: it gained as
much as the compact heap on a scattered one, and nothing on top of it. That an allocator with size classes is more compact: mimalloc
gives each class its own pages.

## The later read

CPU time of a read of an open group, relative to c328a07: six clusters of 2,500 nodes in turn on the dedicated machine, 10 rounds.

| commit | what precedes it | node server | relay |
| --- | --- | --- | --- |
| c328a07 | | 70.1 us | 37.1 us |
| The parent of 9eb577c | | -1% | -1% |
| 9eb577c | libssl frames the records | +8% | +15% |
| The parent of 8417d63 | Questions about files, with a context for each member; the daemon's log | +13% | +16% |
| 0965db2 | Memory budgets, a call key for each file, the first read's ledger entry | +17% | +16% |
| With the changes above | | +9% | +14% |

So libssl is 12 of the 17 us. The other 5 were in the node server's layers, and are won back. What remains equals libssl's share.
With [a contiguous working set](working-set.md), the read takes 58-62 ms at 16,000 nodes (9ecf531), against 71-77 on 0965db2 and 67-79 on 4612f9e.

## Result

16,000 nodes with 32 scattered ranks each on the dedicated machine, whose floor was 31.2 ms (27.7 in an earlier series). The builds
took turns, with three launches each and 15 reads of each kind; 7fc67b3 had six. A cell is the range of the launches' medians.
The ranks did not change between the timed reads, and one result of each build was checked.

| | c328a07 | 0965db2 | 7fc67b3 | second design |
| --- | --- | --- | --- | --- |
| Open plus read, ms | 119-127 | 81-89 | 68-78 | 67-72 |
| The first one | 201-315 | 106-123 | 80-116 | 75-82 |
| Read of an open group | 60-68 | 72-78 | 63-76 | 62-67 |
| Node server, us for an open plus read | 125-135 | 93-100 | 73-82 | 70-74 |
| Relays, us a node | 69-74 | 39-43 | 38-43 | 38-41 |

Three of the six launches had a timeout of 5 s instead of 0.5 s for the launch's warm-up read. Their first reads took 80-99 ms
against 82-116, which decides nothing, so the timeout stays. Earlier single launches had first reads of 148, 192 and 437 ms,
whose cause was not found. At 1,024 nodes, one series gave 7.3 ms for 0965db2 and 7.0 ms with the changes, so tuned MRNet
(4.1-4.4 ms in an earlier series) is still ahead there.

**The second design** leaves the logic alone and changes how it is linked: the legacy cipher and the ordered functions together
(`alternatives/legacy-cipher-and-function-order.patch`). Its gain is within the range of the launches. It needs an interface that
OpenSSL has deprecated, another linker, and a list of symbols that goes stale.

**Why twice the floor is missed.** The daemons' 117 us a node are 58 ms on 32 cores, and for another 14 ms cores are idle, 8 of them
while the front end's one thread works. The kernel's part alone, about 29 us in a node server and 26 in a relay, equals the whole floor.
Kernel TLS was not available. No other TLS library was measured.

[working-set.md](working-set.md) continues this entry.

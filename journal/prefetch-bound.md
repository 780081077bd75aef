# What a perfect prefetch would gain

Continues [hot-path.md](hot-path.md). The target was an open plus read within twice the floor. **The daemons' CPU time is 2.0-2.2 floors, so it is missed.**

## Method

Clusters of each variant and of the floor ran side by side on 4 cores of a loaded Xeon (Emerald Rapids, a virtual machine without hardware counters), and took
turns at single reads, each of which was checked. A figure is CPU time from `/proc/PID/schedstat`, in us for a node and a read. Clusters of one variant differ by
up to 2 us, and series by 10, so only the figures of one table can be compared.

## Where the time goes

2,048 nodes at e31b76ec, split by `perf record -e cpu-clock`:

| | kernel | digests | other user code | system calls | times on a CPU |
| --- | --- | --- | --- | --- | --- |
| Node server | 18.8 | 5.8 | 35.5 | 3 | 1.01 |
| The floor's leaf | 15.1 | 8.2 | 4.0 | 2 | 1.01 |
| Relays | 20.2 | | 14.9 | 2, and a wait for each wakeup | 0.21 |
| The floor's relays | 15.1 | | 0.5 | 2 | 0.18 |

Single steps through one read of a node server gave 65,300 instructions, 24,500 of them in digests. They are on 1,378 lines and 102 pages of code, and touch
1,570 lines on 78 pages of data. Those pages need 69 cache lines of 13 page tables. Of the 560 or so lines that the prefetch of the compact heap fetches, 200 are used.

With 4,096 nodes on one core, a read takes 0.5 s, and a node then costs 111 us against the floor's 44. Node servers run 1.15 times for each read, and relays 0.32.

**Idle,** a node's heartbeat costs it 29 us a second and its relay 22. That is 3% of 8 cores with 5,000 daemons, and replies stand for heartbeats while reads follow each other.

## The bound

Without address randomization, all node servers have nearly one layout. So each prefetched a list of addresses from that trace at each wakeup, which no real design could know.

| prefetch | lines | node server |
| --- | --- | --- |
| The compact heap, as before | 569 | 60.2 |
| Only its lines that are used | 203 | 59.8 |
| The heap, and libssl's state of the link | 643 | 59.6 |
| The heap, and all constants and globals | 708 | 58.5 |
| The heap, and one line for every 8 pages of code | 600 | 57.2 |
| Every used line of data but the stack's and the table's, and one of each page of code and of the table | 604 | 54.3 |

So cache misses that a prefetch can hide are at most 6 of the 92 us of a node and its relays, and half of that is the code's page table.

## Each change by itself

| change | node server | relays | kept |
| --- | --- | --- | --- |
| The order of functions, regenerated after the fixes of 0.6.0 | -1.5, +0.2 | -0.6, -0.4 | yes |
| A profile with scattered stacks, and a lower threshold. The list had lacked functions of every read. | -1.5 | 0 | yes |
| A prefetch of the page table entries of those functions | -1.3 | -0.5 | yes |
| On top of it: libc, the vDSO and the stack; also the constants; or each page of code | +0.1; +0.4; -0.1 | 0 to +0.5 | no |
| No prefetch of a relay's heap; a heap of 512 KiB; both | | +0.4; -0.6; 0 | no |

With the three, 512 nodes took 83.9 us against 85.8 for d55b0bcb, 86.1 for a2555a5f and 38.7 for the floor.

**An EPYC shows no gain.** With 1,024 nodes on 8 cores, c153102d took 90.2 us, against 90.0 for d55b0bcb, 90.9 for a2555a5f and 44.4 for the floor. On the Xeon it took 91.4 against 94.2
for a2555a5f. c153102d also has the changes of the failure detector.

**Wrong guesses.** That the heap's prefetch wastes time on its unused lines. That libssl's 55 scattered lines of a link are worth a prefetch.

## What stands in the way

On the Xeon, twice the floor needs another 7 us, and a front end that takes no time. A perfect prefetch would give 3 more. The rest is the first execution of code after a context
switch, of which libssl has the largest part. [A private record layer](daemon-cost.md#records-outside-libssl) saved 15%, which would suffice, and stays rejected for security.

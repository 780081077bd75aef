# Overlapping readers, and the time after the open

The question for 33 machines was: at 160,000 nodes, do 16 overlapping readers take twice the time of one, does each read cross the tree
once under a profiler, what does rendering ahead gain on idle cores, and is a profile complete? The cluster had 8 cores a machine, and the new build also had that day's other changes.

## The first read's 10 ms

The front end measured them, from before it encoded the open's reply until it took the read request. Its own rendering lay in between. With 5,120,000 ranks on four loaded
cores and `perf record`, 2 of 10 reads of a2555a5f took a second trip.

| option | outcome |
| --- | --- |
| A window that grows with the open's duration | Not built. It weakens the promise. |
| The mount reads with every open | Not built. It copies up to 8 MiB for a program that may never read. |
| **The client measures the time from its open's return to its read's call** | The front end keeps the sample for 1 s, or for 10 ms while three quarters of its budget are used. |

The mount can time a read only at its receipt, which is an upper bound. So a mount that gets no CPU for 10 ms still costs the sample, as does a slow caller. The mount
takes the waiting requests before it copies large replies. On the cluster, none of 15 reads under `perf record` took a second trip, but neither did one of a2555a5f: that day's machines were fast.

## Overlapping readers

An equal call waited at most 250 ms for a running trip. Where trips take longer, they overlapped. The admission did not prevent that: its probe
succeeds when three quarters of a sample have answered, so the slowest machines fell further behind with each trip.

| option | outcome |
| --- | --- |
| A probe that awaits its whole sample | Not built. A sampled node is halfway through its machine's backlog on average. |
| Always wait for the running trip | Not built. A read with a stuck member would take the next one's time for its slow members. |
| **Wait for three times the duration of recent opens, and at most a quarter of the timeout** | An open awaits no member, so it measures a healthy trip. Only for more than 2,048 nodes. |

16 readers start 0.1 s apart. Each cell has the slowest reader of each of three series, in ms, with every answer checked.

| | one reader | a2555a5f | now |
| --- | --- | --- | --- |
| The simulator: 512 nodes on 16 machines, two of them at a third of the speed (the old rule in today's code) | 589 | 3,852 | 1,052 |
| 160,000 nodes | 140-340 | 380, 354, 403 | 434, 375, 442 |
| The same, with two machines confined to two cores | 280-900 | 720, 2,141, 2,965 | 675, 533, 795 |

So there is no gain while a trip takes under 250 ms. The slightly higher figures of that row are not resolved: each column is one launch.
The cost is that a call beside an equal one with a stuck member can lose a quarter of its timeout instead of 250 ms. Reads of groups from different opens still share nothing.

## After the open

For 5,120,000 ranks, 39 MB. The limit is the kernel's copy into the caller, which is serial: 7-15 ms of the mount's CPU time on the local machine. Each request adds about 60 us
of wake-ups on the cluster, as the difference between its two columns shows. Medians of 7-11 reads at 160,000 nodes, in ms:

| design | reads of 1 MiB | of 128 KiB | the front end's CPU time |
| --- | --- | --- | --- |
| a2555a5f | 22.3 | 36.2 | 54-60 |
| **Print directly into the mount's slot** | 23.1 | 39.2 | 48-49 |
| And print the next 8 MiB while the client reads ([patch](alternatives/slot-prefetch.patch)) | 22.6 | 37.5 | 48-50 |

Of those 23 ms, 6 pass until the first read returns: the sort, and the first window. We expected printing ahead to hide a third of the rest, now that the mount is a process of its own. It
gained no more than it had [in one process](serial-part.md), and would keep a second slot. The sort and the printing are each a sixth of the front end's profile, and run on eight cores.
Sorting blocks as their labels arrive could save at most 3 ms of about 160, and was not built.

Readers of one result shared only its first 8 MiB, and the front end printed the rest for each. They now share every window. With 50 nodes on four loaded cores, medians of nine alternating
runs of 16 simultaneous readers:

| | the front end's CPU time | the mount's | the slowest reader, after its open |
| --- | --- | --- | --- |
| a2555a5f | 292 | 298 | 410 |
| Now | 99 | 167 | 184 |

The library and the tools were not changed. For that result `tgfs read` uses 35 ms of CPU time and `tgfs stacks` 58, including the write to a file.

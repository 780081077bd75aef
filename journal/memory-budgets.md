# Bounding each daemon's memory

## Problem

On c328a07, a group read of 24 files of 60 MB took 1.4 GB in a node server, whatever the filter, because every member
was read whole before the filter ran. Each open descriptor kept its rendered result in the front end, without a limit.
A selector with a step and 30,000,001 names, within the documented limit, ended the front end. Rendering ran on the
event loop, so one large result delayed every other client.

All figures are single runs on a 32-core AMD EPYC VM that was shared with other builds. Memory is `VmHWM`, reset
before each step.

## What is counted

A `MemoryBudget` for each daemon, and reservations that live as long as the bytes that they count.

| option | verdict |
| --- | --- |
| Wait for memory instead of refusing | Not built. An idle descriptor can hold a result for ever, and a worker that waits behind a hung file system couples unrelated members. |
| A separate budget for small reads | Replaced by one rule: a reservation leaves twice its size free, up to a ninth of the limit. It needs no threshold between small and large. |
| Render lazily, as the client reads | Not built. It would serve 64 MiB of binary data as text, which is now refused, but every holder of a result takes its chunks as plain memory. |
| Keep only a digest of a large file, and read it again for the fetch | Not built. A log changes between the two reads. Equal files share one copy instead. |

A node passes a real file through the filter's transforms in parts of 128 KiB. Counting the lines of a 1 GB file
takes 0.2 s and 8 MiB. A search of it for `^needle` takes 2.4 to 4.3 s.

Files that are read at the same time compete for memory that each needs only briefly, such as the second of two
equal contents. Refused members are read again in rounds, as long as some succeed. That needs no thread to wait, and
so is deterministic in the simulator. Twelve equal files of 64 MB are one complete class at 131 MiB.

## What failed

1. **The budget alone did not bound the resident size.** A node server that never reserved more than 146 MiB reached
   585 MiB: glibc raises its mmap threshold after each large free, and keeps freed memory in one arena for each
   worker thread. `tgfsd/allocator.cpp` fixes the thresholds and the arena count, and calls `malloc_trim` when
   resident and reserved memory together are large. The two were measured only together.

   | load on one node | node server, budget only | with the allocator | front end, budget only | with the allocator |
   | --- | --- | --- | --- | --- |
   | `count` with a pattern on 12 lines of 60 MB | 393 | 110 | 12 | 116 (left from the step before) |
   | 6,000 distinct files of 60 KB | 326 | 167 | 143 | 145 |
   | 24 clients, each 10 files of 4 MB | 488 | 152 | 230 | 162 |
   | 40 clients, each one plain file of 64 MB | 585 | 97 | 181 | 207 |

2. **Read-ahead used the whole budget.** Of those 40 readers of a plain file, 24 failed, because each asked for 8 MiB at
   a time. A refused fetch is now repeated with at most 1 MiB, and all 40 succeed.
3. **A window of 8 MiB for each read** would put 192 MiB in transit for 24 reads, above the 64 MiB at which a link is
   closed. The window is now shared, and a read with nothing in it may always send 128 KiB.
4. **A hedged batch left the window.** That kept a hung holder from filling it, but on a slow link every batch is late, so
   8 MiB more entered every 250 ms. Heartbeats queued behind them, and healthy daemons became suspect. A late batch now
   stays in the shared window, and only stops counting for its own read. One run each of 64 distinct files of 1 MB under
   20 relays, with all links in one token bucket, beside a loop of small reads:

   | rate | before | after |
   | --- | --- | --- |
   | 1 Gbit/s | 64 members in 2.6 s; small reads up to 0.5 s | 64 in 1.9 s; up to 0.26 s |
   | 400 Mbit/s | 49 members; small reads partial | 64 in 8.0 s; complete, up to 1.3 s |
   | 200 Mbit/s | 3 members; small reads partial | 64 in 17.6 s; complete, up to 2.9 s |

   Hedges around relays still send a part more than once: at 200 Mbit/s the front end received 181 MB. A window that
   adapts to the delay would avoid that, and was not built.

## One budget for everything

On 0965db2 the budget counted only reads and results. Six fixed counts, and two further budgets for large requests and
followed files, stood beside it, and relays had none. 256 clients that each wrote 512 KiB while one node was paused took the
front end past 600 MB: each write was held four times there, and once more in the queue of every slow link.

| option for pending writes | verdict |
| --- | --- |
| Refuse a write that does not fit with all its copies | Nine concurrent `cp` commands to a large group would fail, after their files were truncated. |
| Let writes wait for the budget | The waiting ones fill it with their data, and then none can start. |
| Close a link whose queue the budget refuses | A daemon's own lack of memory would mark a healthy child as failed. |
| A window in the front end | Chosen. Its reservation always has room for the largest admitted write, so one can start whenever it is empty. A write counts once for each link of one fan-out, which also bounds every relay. Link queues are counted but never refused. Large library requests wait in their sockets. |

Peak memory of the front end in MiB, with 8 nodes:

| load | peak | outcome |
| --- | --- | --- |
| 30 opens with 510,000 ranges each, one node paused | 171 | 1 runs, 29 are refused |
| 4 paths of 20,000,000 components | 48 | Refused before they are parsed |
| 16 clients that open 1,000 groups each | 33 | 9 clients succeed |
| 6 writes of 63 MiB | 138 | All complete |
| 3 listings of 5,120,000 ranks (160 nodes) | 117 | 2 complete. A listing stays folded, since expanded it would exceed the budget. |
| 96,000 lookups of two names of 900 bytes through the mount | 305 | See below. |

We had overlooked the mount's inodes, which live as long as the kernel caches them. Refusing lookups would be permanent,
because no client can free them. `fuse_lowlevel_notify_inval_entry` takes a lock that a pending lookup holds, so it needs a
second thread, and a crash during that call could leave the mount hanging. Giving a top-level directory a new inode makes the
kernel drop its subtree without either risk: 240,000 such lookups then peak at 72 MiB. A walk that never passes the root
again is not bounded by it.

## A reserve for commands

Headroom in proportion to a reservation's size protects nothing from many small ones: about 7,300 open stack files left no
room for the open of `ctl`. Other open files and their results now also leave an eighteenth of the limit free, which costs 6% of those files.

## Selectors

A set stays folded until it is compared with the members. Then it takes memory for each range, each name of a range
with a step, and each distinct text around the last number. Opens in which nearly all names are missing:

| selector | front end, MiB | bytes each |
| --- | --- | --- |
| 510,000 ranges in random order | 180 | 350 |
| 1,045,001 names with a step | 63 | 55 |
| 125,000 names such as `r7n9x1` | 50 | 350 |

`NameSet::parse_selector` estimates this from the parsed text, and refuses more than 144 MiB. The estimate for ranges
is a fifth too low, so that every set that a job of a million ranks can print is accepted. Printing the missing names
with a step would serve any stepped range, but released clients parse the printed sets.

## More stacks than one result holds

20,000 distinct stacks of 4 KB exceed `max_bytes`. Raising it only moves the limit, and the budget allows about twice
as much. Merging prefix trees in the relays would send a shared prefix once, but would give up the digests and the
content cache that make the common case fast. `tgfs stacks` reads the omitted ranks again instead, up to 8 reads in all.

## Assertions

A violated invariant fails its operation and is logged. Aborting was rejected: a parent repeats the work of a dead
relay, so one bad merge would end each relay in turn.

## Large files of many clients

24 clients that each read 1.8 MB from 32 nodes on three shared cores made another client's read miss its timeout of 1 s in
every run on a loaded machine. Our first guess was too many runnable workers, but a node had only one. Moving only the
reads and digests off the event loop did not help. A profile showed page faults as half of the daemons' time: the mmap
threshold of 1 MiB gave each content fresh pages. With a threshold of 4 MiB, and contents above 256 KiB digested on a worker,
two of two runs passed at a load average of 115. The two changes were not measured separately on a quiet machine.

That did not end the failures. The same load on a busy machine, one run of 10-15 s for each row, with the small read in ms:

| design | p50 | worst | large reads that succeeded |
| --- | --- | --- | --- |
| Before (three runs) | 439-554 | 782-909, and partial twice | 3-9 of about 500 |
| One thread a node computes at a time ([patch](alternatives/compute-permits.patch), two runs) | 395-425 | 809-887 | 6-8 |
| Workers at nice 10 | 295 | 710 | 12 |
| Workers at nice 19 | 593 | 925, and partial seven times | 2 |
| Workers with a time slice of 50 ms | 396 | 639 | 6 |
| No fetch before the last state | 469 | 593 | 7 |
| A window of 512 KiB | 341 | 527 | 0 |
| **A read reserves the size of its predecessor before its trip** | **84** | **537 for the first, then 179** | **36** |

The cause was refused work. The front end learns a result's size only after every node has read and digested its files. The 24 reads
grew together until most were refused, and their clients repeated them. That kept 50 workers runnable, and by `schedstat` a relay's event
loop waited for a core during 10 of 15 s. We first blamed the number of threads, then their priority, then the window. A low priority
is worse than none; our guess is that a starved worker holds the mmap lock. The first burst of equal reads still does all its work.

## What was still outside the budget

| memory | how a client raised it | now |
| --- | --- | --- |
| Four caches of 8 to 32 MiB | Distinct contents or symbols | They use the free part of the budget, and a reservation evicts them. |
| Receive buffers, 64 MiB a link | A listing of a large directory on many nodes | Reserved from the frame's header. A refused reply is replaced by a failure of its nodes, which its first bytes name. |
| Send queues, 64 MiB a link | The same, and long options, once for each link | The same for replies. A request is charged for each link at its call. A stalled queue closes its link after 10 s. |
| Error messages | A field name of 2 MiB, repeated for each member: 79 MiB on a node of 32 ranks | The name is cut. |
| Cached filters, `stat` hints | Long options and paths | One long filter at most; hints by digest. |
| Connections, partial requests, the topology, pending questions, labels, files of named groups | Their number | Reserved. |
| Inodes | `find` | See below. |

Refusing every large reply was our mistake: a read that has filled the budget then can't receive the contents that it has reserved.
Replies to fetches are exempt, since the window bounds them. Letting a refused frame wait in its socket was not built, because the
heartbeats behind it would make a healthy child suspect.

No way to make the kernel forget an inode works below an open directory on all kernels without the lock above. So the front end forgets
unused inodes itself and answers `ESTALE`, at which the kernel repeats the lookup. It can't do that for a working directory or an `O_PATH`
descriptor, so directories that were entered or named outlast those of a walk.

## Listings of 160,000 nodes

One of three concurrent listings of 5,120,000 ranks succeeded. Each node's run was an entry of 640 bytes, and the socket's reply was
encoded at once, in 112 MB. Relays now join adjacent runs, and the reply is encoded as the client reads it. Our first version joined
only exclusive entries, which a job's ranks are not; a test of 32 nodes did not notice.

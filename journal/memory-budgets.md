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

# The serial part of an open and read

## Problem

At 160,000 nodes, 48 ms of an open and read lay outside the trip through the tree. At 1,024 nodes, that part is most of the
distance to tuned MRNet.

## Timeline

Medians in ms, before the changes below. The client is Python, and reads 1 MiB at a time through the mount. The first three columns
are the middle of three runs on an idle 32-core AMD EPYC VM; the last is one run on 33 VMs of 8 cores.

| part | 1,024 nodes | 16,000 | 2,500 of 2,048 ranks | 160,000 |
| --- | --- | --- | --- | --- |
| From `open()` to the first request | 0.19 | 0.23 | 0.4 | 0.6 |
| From the last reply to the open's return | 0.10 | 0.10 | 0.1 | 0.2 |
| Counting and storing the labels | 0.13 | 0.51 | 1.9 | 2.0 |
| Sorting them, and escaping the stacks | 0.30 | 0.72 | 4.2 | 3.4 |
| Printing the ranks | 0.05 | 0.76 | 7.0 | 7.8 |
| The kernel's copy to the client | 0.12 | 0.72 | 6.8 | 7.3 |
| The remainder: the client's buffers, and wake-ups | 0.5 | 1.4 | 22 | 31 |
| **All** | 1.43 | 4.46 | 42.9 | 53.0 |

The kernel faults in the client's buffer before it sends a read request, so the front end can't shorten most of the remainder.

## Designs

The serial part, as the range of three runs on the same machines. The designs alternate within one session
([patch](alternatives/serial-part-switches.patch) on 2b5bd35, with the letter of each switch). A run has 50, 12, 7 and 4 reads of
each, so the last two columns resolve only about 4 ms.

| design | 1,024 | 16,000 | 2,500 of 2,048 | 160,000 |
| --- | --- | --- | --- | --- |
| Before | 1.42-1.53 | 4.3-4.6 | 42-43 | 50-55 |
| **Render at the open's end, not at the read call** (E) | 1.27-1.35 | 3.9-4.6 | 39-42 | 44-48 |
| **Store labels as they arrive, under the previous open's offsets** (F) | 1.37-1.45 | 3.8-3.9 | 37-40 | 41-50 |
| Poll `/dev/fuse` for 1 ms after a reply (P) | 1.31-1.45 | 4.0-4.2 | 39-42 | 42-47 |
| Helper threads poll between the parallel phases (S) | | 4.0-4.5 | 39-42 | 46-51 |
| S, and each reply printed by eight threads (R) | | | 39-42 | 45-50 |
| Print the next range ahead on the event loop (A) | | | 43-47 | 44-53 |
| Print it ahead on a worker (W) | | 4.7 | 46-48 | |
| Reuse a closed file's inode, which saves a lookup (L) | 1.45-1.60 | | | |
| Escape stacks in blocks of 16 bytes (J) | 1.46-1.54 | | | |
| `max_read` of 128 KiB; 256 KiB | 1.45-1.55; 1.39-1.55 | | | |
| E, F and P, with L or S or both, and W in the middle two | 1.05-1.15 | 3.7-3.8 | 37-38 | 39-45 |

Polling gains on an idle host, but on a loaded one it took the serial part at 1,024 nodes from 2.0 ms to 3.2-3.4, so neither P nor S
is used. We expected printing ahead to hide 7 ms; it lost on a worker as it had on the event loop. A smaller `max_read` saves page
faults at the end of the file, and spends that on more requests. The escaping was not the cost that we took it for: that was
printing the first 10,000 ranks by string appends, and a UTF-8 check by bytes (0.50 to 0.39 ms for the fourth row, on a loaded host).

E at first also took the first read of a single file, which has no report, and that read then timed out.

## `tgfs stacks --format folded`

Most of "the tool's own time" was spent on the nodes. At 16,000 nodes, medians of seven in each of nine rounds:

| | ms |
| --- | --- |
| Open plus read; the same without rank sets, as the tool reads | 67-74; 63-68 |
| The tool, with each node listing its jobs for a survey that nothing used | 74-82 |
| **The tool** | 73-80 |
| The tool with `--no-cut` | 67-77 |
| `tgfs stacks --help`; `true`, both under `timeout` | 4.0-5.3; 2.4-3.5 |

In all rows the stacks bypass the JSON parser, which had taken a quarter of the tool's CPU time. The cut digests each stack a second time.

## `tgfs stacks > FILE`

At 160,000 nodes the 39 MB of text took 305-358 ms, against 159 for an open and read. We expected copies and scans, but they were 6% of
the tool's profile. The kernel's zeroing of new pages was 74%. The VM reports free blocks of 2 MiB or more to its host, so we infer
that a new huge page faults on the host, while small pages come from fragments that were never reported.

One overloaded 32-core VM (load 280-520), 500 nodes of 10,240 ranks, output on ext4. Each cell is the range of the runs' medians in ms,
with 4-7 alternating calls in a run ([patch](alternatives/text-output-switches.patch) on 8b5febc). Not every run has every design.

| design | runs | from the open's return to the exit | the tool's CPU time | page faults |
| --- | --- | --- | --- | --- |
| Before | 9 | 233-322 | 159-232 | 480 |
| Populate the receive buffer on eight threads (P) | 4 | 176-354 | 89-156 | 500 |
| Free each written part of it, for the page cache to reuse (R) | 4 | 96-208 | 79-129 | 480 |
| **No huge pages in the tool** (S) | 6 | 91-177 | 45-100 | 10,080 |
| **Write at most 256 KiB at a time** (W) | 3 | 133-234 | 99-199 | 480 |
| **`fallocate` before the writes** (F) | 2 | 257-355 | 197-231 | 480 |
| **S, W and F** | 3 | 102-174 | 57-73 | 10,080 |
| Python's reads through the mount | 6 | 41-96 | | |

Those runs do not resolve W and F. Added to S, W saved 0, 18, 26 and 30 ms of CPU time. A loop that only writes the same sets and closes
the file reuses its pages; in three runs of 15 it took 22-31 ms of CPU time, 26-27 with W, 13-23 with F, and 16-17 with both.
P had no idle cores, and may do better with them. Where huge pages are cheap, S gives up
[their gain](compact-results.md) of about 15 ms, so the library keeps them.

The daemons' CPU time for one call was 1.0-1.1 s for `folded` with `--no-cut`, 2.4-2.9 with the cut, 2.6-2.8 for the text (which has
the survey of stopped ranks) with `--no-cut`, and 4.2-4.5 with the cut. On one machine, that decides the whole command's time.

## The first read, and the diagnosis, at 160,000 nodes

One launch for each row, on VMs that had run one before ([patch](alternatives/first-read-and-diagnosis-switches.patch) on 92a3101).

| design | first read | later p50 | ratio |
| --- | --- | --- | --- |
| **Nodes attach at most 8 KiB of stacks** | 506 | 178 | 2.8 |
| One node in 61 attaches all its stacks, to save the fetch | 817 | 230 | 3.6 |
| The front end reads the job every 0.5 s while nodes join | 270 | 214 | 1.26 |

In one first read of 540 ms, the trip took 319 and the fetch about 28. So the cost is each daemon's first pass, and only an earlier read
removes it. That meets the target, but is not used: it samples a job that nobody asked about, with a stop where perf events are not allowed.

`tgfs diagnose` took 5.5 s, of which 1.0 s followed the last sample. It copied the suspects' rank sets, and counted their ranks in each
comparison of a sort. Without that, and with a faster trip, it takes 4.5 s and then 4.1. Reading the evidence at its open, and the stop
states during the verdict, gave 3.9 and 3.8 s. That is not used, because an extended diagnosis would report old states.

## Targets

| target | figure | designs built | figure of each |
| --- | --- | --- | --- |
| 160,000 nodes: 2x and 2.5x the floor (63, 85) | Missed: 189, 245 | E, F, P, S, R, A | 44-48, 41-50, 42-47, 46-51, 45-50, 44-53 outside the trip, from 50-55 |
| 16,000 nodes on one machine: 2x the floor | The serial part is under 4 ms; the trip decides | E, F, P, S, W | 3.9-4.6, 3.8-3.9, 4.0-4.2, 4.0-4.5, 4.7, from 4.3-4.6 |
| 1,024 nodes: ahead of MRNet (4.1-4.6) | Missed by these changes alone: 6.0-6.5 at best, from 6.4-6.7 | E, F, P, L, J, `max_read` | 6.2-6.7, 6.5-6.9, 6.3-6.7, 6.5-7.0, 6.4-6.9, 6.4-6.9 |
| Folded: 1.2x | Met on 2b5bd35: 1.06-1.10x | With and without the survey | 74-82, 73-80 |
| Text at 160,000 nodes: 1.5x | Missed: 1.6x. In seven alternating runs, S, W and F cut only the tail: 245-371 ms (median 272) against 233-628 (266) | P, R, S, W, F | 89-156, 79-129, 45-100, 99-199, 197-231 of CPU time, from 159-232 |
| First read at 160,000 nodes: 1.3x | Missed: 2.8x | More attachments; reads during the launch | 3.6x; 1.26x |
| Diagnosis at 160,000 nodes: 5 s | Met: 4.1-4.5 s | No copies; also overlapped reads | 4.1-4.5; 3.8-3.9 |

## Labels in vectors, and Python's sets

At 5,120,000 members the front end's profile was 7 ns a member: 2.3 to sort, 1.6 to print, 1.0 to copy the text into the mount's slot, 0.9 to translate the
labels, and 0.9 to unpack and count them. Each level of relays took 3 ns more, one label at a time, which is 3 ms in each of the five top relays of 160,000 nodes.
Both now translate 32 labels with a few AVX2 shuffles, and relays pack eight at a time. `tgfs_filter_stages --content-bytes 64`, three alternating runs on one core of a loaded machine, in us:

| | before | after |
| --- | --- | --- |
| An upper relay's merge of 25,600 labels | 78, 81, 99 | 58, 47, 44 |
| A lower relay's, which is unchanged | 12.6, 12.8, 16.4 | 16.9, 17.0, 13.0 |
| The front end's collection of 512,000 | 851, 832, 994 | 756, 535, 545 |
| Its rendering, which is unchanged | 2,213, 2,362, 2,587 | 2,851, 2,592, 2,253 |

With real daemons (250 nodes of 20,480 ranks, four loaded cores, medians of 11 in three alternating runs), the front end's CPU time for an open and a read through the mount went from 53, 56 and 53 ms to 44, 50 and 51.
The time from the open's return to the last byte did not change: 66-68 and 63-69 ms, of which the client's own CPU time is 40, and the mount's 9-12 and 10-13.

The sort is two dependent stores a member, and runs on eight cores. A compress instruction for each label would take as long at 40 labels.

Python's `NameSet` built a `dict` of all ranks for `len`, `in` or an iteration. It now keeps the library's array, and long sets bypass `json.loads`. The client's CPU time in ms for
512,000 ranks in 40 classes, medians of nine, one run each; the machine was more loaded in the first, as `read_bytes` shows:

| | `read_bytes` | `read().classes` | and `len` of each | and one `in` each | and a sum over all |
| --- | --- | --- | --- | --- | --- |
| Before | 4.5 | 10.8 | 121 | 119 | 124 |
| After | 1.6 | 2.8 | 13.0 | 13.5 | 18.7 |

## What is left of `find`, and of the first read

`find` in a job of 512 ranks takes 390-510 ms on four loaded cores, since [pruning](pruning.md). Each rank costs four requests to the mount, about 0.3 ms, and two round trips, 0.5 ms:
an open, which checks for a second claim, and the listing. Carrying the listing in the open would save a third. Only a listing that is older than its `opendir` would save more.

At 3,000 nodes on four cores, the first read after a launch took 82 and 90 ms, and later ones 49-87. A node server spends 70-76 us on it instead of 39-51, with one page fault; the
front end and the relays add little. The difference is the walk of the path, which a later open takes from the node's cache: an open with a new selector costs 67 us too. Its profile is flat.
The claims' `std::set`, a tenth of the difference, is now a vector. At 160,000 nodes the ratio was not measured again.

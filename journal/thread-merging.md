# Merging by thread and by prefix

## Problem

A training job's rank has 64 threads and 8 children. The classes of `thread_stacks` were whole ranks: with three threads that spin,
the example job has 6 x 5 x 5 classes of 16 KB for 11 varying stacks, and each further such thread multiplies them. Children were a
second group, with eight times the members. And `max_bytes` counted each distinct stack whole, so `filter=tree` kept 16,568 of 512,000
ranks that differed only in their last frame.

## By thread

The state of `filter=threads` has an entry for each distinct stack, role and number of threads in one member. Its members are
implicit if they are all, and else runs or a bitmap over the state's positions. A relay concatenates the sets by shifts.

- A sum of threads for each stack would be smaller. But a member can be omitted, or its node can die before the fetch, and its share
  could then not be subtracted.
- The children's files are further calls of the same read. A file that held a rank's descendants too would let one hung child cost
  the rank's stack, and would double the eight stack files.

## By prefix

Three designs were considered, and only the last was built.

1. **A prefix tree in each state.** Every node would send its frames at every read, which [lost before](content-transfer.md).
2. **Chunks by digest,** cut at offsets that double from the innermost frame, so that nodes agree without seeing each other's stacks.
   By estimate that triples the entries of each ordinary read, and counts up to four times the tree's bytes.
3. **Merging in the fetch.** States still name whole stacks. A reply omits the prefix that a content shares with its predecessor,
   relays do the same across their children, and the front end inserts each content into a radix tree. An ordinary read pays nothing.

The first plan for 3 admitted a stack only if its whole size still fit. On paper, each round then uses 0.3% of the remaining room, which
takes thousands of round trips. So the fetch overshoots by up to its window, and the collector trims in the order of priority.

512,000 stacks of 4 KB with distinct last frames, on 500 nodes and 4 busy cores, as JSON. Three consecutive reads each:

| | ranks in the result | seconds | front end's CPU seconds | its peak in MiB |
| --- | --- | --- | --- | --- |
| d9bb993b | 16,568 | 1.0-1.6 | 0.5-0.6 | 189 |
| 443a757b | 512,000 | 2.4-3.4 | 1.7-1.8 | 185 |

## The training job misses 2x its floor

`bench/run training --nodes 16000 --samples 30 --floor` on an idle 32-core AMD EPYC: 4,608,000 stacks, every answer checked, three
alternating launches. 53909bb2 also has other changes of the overlay, which the row of the main threads shows.

| | 4700d212 | 53909bb2 |
| --- | --- | --- |
| Floor, p50 in ms | 26.2, 27.0, 26.7 | 27.4, 27.1, 27.7 |
| All threads, open plus read, p50 | 93.6, 89.3, 90.1 | 88.6, 86.1, 84.4 |
| The same, worst of 30 | 100, 97, 95 | 93, 93, 88 |
| Only `stack`, p50 | 58.3, 55.6, 57.4 | 60.5, 61.8, 58.4 |
| CPU of a node server in us, all threads; only `stack` | 105-113; 54-56 | 97-105; 55-58 |
| CPU of a relay in us, likewise | 1,270-1,400; 1,210-1,280 | 1,360-1,460; 1,280-1,360 |
| CPU of the front end in ms, likewise | 18.7-21.8; 3.2-3.9 | 12.5-13.2; 4.2-4.7 |
| The front end's peak in MiB | 36-38 | 34 |

That is 3.1-3.2x the floor, and one stack a rank already takes 2.1-2.3x. The floor spends about 54 us a node, so 2x allows 108. A node
server and its share of the relays take 98 with one stack a rank, and 146 with 72. The relays' merge adds only 3 of those 48.

The profile of a node server at 1,024 nodes has, in us: 12 to write the four texts of 16 KB, 11 to compare and search them, 4 for
`malloc`, 2 for digests and 7 for the children's entries and the state. Most of it is probably cache misses: the floor's leaves share their
bytes, while 16,000 texts are 1 GB of private memory.

| change between the two commits | gain by itself, from one profile each |
| --- | --- |
| Sets stay encoded, are united as bitmaps, and become text lazily, instead of a `RangeSet` for each | From 18 to 4.5 ms in the profile of the rendering at 64,000 ranks |
| A thread is compared with its predecessor before the search for its end | From 18 to 11 us a node |
| The simulated text is written through a pointer, after a prefetch | From 25 to 13 us a node |

**Wrong guess.** That digests would dominate, as they do with 32 stacks of 4 KB. Most threads equal their predecessor.

With 9,437,184 stacks (131,072 ranks, but on 2,048 nodes) the front end peaked at 24 MiB, and took 22 ms of CPU time a read on a loaded machine. A relay took 1.9 ms, against 0.9 for the main threads.

### A content as a list of stacks

[The patch](alternatives/thread-lists.patch) lets a simulated process pass its threads as views of the workload's table, and digests each.
Two clusters of 1,000 nodes took turns on 4 cores, for 12 rounds of 10 checked reads. A node server took a median of 86 us (79-88)
instead of 94 (89-99), against 56-57 for `stack`. It was not run at 16,000 nodes. I had expected the whole 23 us of the text.

It is not kept. A real node server has its text cached, so the path would exist for the simulation alone, and with one node server a
host the 45 us are irrelevant. Meeting the target takes a cheaper daemon first: see [working-set.md](working-set.md).

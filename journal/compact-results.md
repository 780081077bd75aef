# Results that stay compact until they are read

## Problem

The stacks of 5,120,000 ranks, scattered over 40 classes, are 39 MB of range lists. On 0965db2 the front end printed them
on one thread after the last reply, and held the text for each client. At 160,000 nodes an open and read took 370 ms, 223
of them in the front end, and four clients exceeded its budget.

## Options

One idle 32-core AMD EPYC VM, 2,500 nodes with 2,048 ranks each, read through the mount in parts of 1 MiB. Each cell is the
range of three alternating runs, each a median of 9 reads. The open takes 89-99 ms in all of them.

| design | first read, ms | further reads, ms | front end's CPU time, ms | its peak, MiB |
| --- | --- | --- | --- | --- |
| 0965db2 | 52-53 | 16-17 | 69-73 | 58-62 |
| Count and store the labels in parallel; print serially | 48-49 | 10-12 | 63-69 | 59-60 |
| Tokens, sorted on one thread (with rendering ahead) | 25-27 | 20-21 | 47-49 | 27-28 |
| **Tokens, sorted in parallel, printed by each read** | **9-11** | **16-19** | **44-48** | **32-33** |
| The same, rendering the next range ahead ([patch](alternatives/render-ahead.patch)) | 10-13 | 19-27 | 51-56 | 32-35 |
| Tokens, all printed at once in parallel ([patch](alternatives/parallel-text.patch)) | 20-22 | 9-10 | 74-80 | 62-63 |

A token is a printed number in two bytes: its last four digits, and whether `-` precedes it. Keeping one label for each
member would take half of that, but printing one class would then scan all labels, so it was not built. With cyclic
placement the first read fell from 77-80 ms to 12-13. A job of 16 nodes is unchanged, at 1.3-1.6 ms in all.

Huge pages for the library's buffer take a read in C from 109-116 ms to 90-103. On 0965db2 it took 176-190. Python takes
190-202 instead of 275-305.

## What failed

1. **Rendering ahead** was meant to overlap the reader's page faults. We adopted it before we had measured it alone. It
   costs 3-7 ms.
2. **Tokens in one allocation for each block** printed in 5 ms in a benchmark on one thread, and in about 30 ms on a front end
   of eight cores: each short piece was a miss in another core's cache. A label's tokens are now contiguous for 16 blocks.
3. **Parallel work for each reply** woke the threads eleven times or more. All replies of an open now share three wakeups.
   With the new layout, the first read at 160,000 nodes fell from 18 ms to 9, and the further reads from 53 to 37 (one run each).
4. **One store for each token** instead of two gained nothing.

[The serial part](serial-part.md) has the later designs, such as storing labels as they arrive.

## What remains

On 33 VMs of 8 cores, one run, still with rendering ahead: 237 ms at 160,000 nodes, against a floor of 65. The trip through
the tree takes 189 of them. At 16,000 nodes it is 39 against 16, and the trip takes 31. So no change of the front end alone
reaches twice the floor.

## `tgfs stacks`

Its text took 1,974-1,993 ms on the one machine, and 203 MB: it parsed every set, united them for each node of the tree, and
made four trips. It now takes 207-224 ms and 39 MB, and `--format folded` 119-124 instead of 257-267. These changes were
measured only together:

- A class's set is written as it arrived. The tree needs only the first ranges of each union, and takes those of a majority
  from the other classes.
- The open returns each node's job names and stopped ranks. One node's jobs suggest the name to open.
- Only the representatives' nodes are asked for their PIDs.
- Nodes remember the cut of a stack by its digest.

At 160,000 nodes the text took 322 ms, `folded` 216, and `tgfs diagnose` 5.5 s. The diagnosis had taken 12.6 s while
simulated nodes formatted each rank's source lines in new memory.

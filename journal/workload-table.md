# The workload table

**Problem.** One process parses a workload and forks 16,000 node servers. Whatever it holds is paid for at each
fork, and each node's lookups and reads are on the path of the main job.

All figures are from a 32-core machine that was running other work.

## Where the table lives

The workload has 2,048,000 scattered ranks: 15 MB of JSON, and an 8 MB table. The times are for fork, exit and
wait, as the mean of 1,000, in three alternating runs.

| mapping | time in us |
| --- | --- |
| private, as the heap is | 1,277, 961, 1,008 |
| shared and read-only | 641, 646, 570 |

`fork` copies the page tables of private memory, but leaves those of a shared mapping to be faulted in. The
shared mapping saves about 0.4 ms a node, or 6 s of CPU at 16,000 nodes. After `malloc_trim`, the loader has 0.3 MB
of anonymous memory. Loading takes 0.09 s for 512,000 ranks and 0.25 to 0.40 s for 2,048,000, so a streaming JSON
parser was not tried.

## A node's processes

A process's directory and its `stack` entry are members of the process's record, and are handed out through
aliasing pointers. A stack is a view into the table. `step` only increments a counter, which is written into the
history when another command follows. For 32 ranks, with warm caches:

| file | open in us | read or write in us |
| --- | --- | --- |
| `stack` (no allocation for a rank) | 2.5 | 0.9 |
| `status` (one for each entry) | 3.9 | 7.0 |
| `ctl` (likewise), `step` | 3.9 | 1.5 |

Embedding the other files as well would save 1.4 us an open and triple each record, so only `stack` is embedded.

# Asking only a job's nodes

## Problem

Every open asked every node. One rank by its job's path took 72-78 ms at 16,000 nodes, as long as the whole job. With 1,000 jobs that are each
sampled every 10 s, the tree would carry 100 such round trips a second.

A node server learns of a process only by scanning `/proc`: the kernel's process events need root. So no node can promise that it has no
new rank right now, except by being asked.

## Options

| option | a new or moved rank | a second claim | result |
| --- | --- | --- | --- |
| Summaries in the relays, renewed by heartbeats | Missed until the next scan | The same | Not built. A request already reaches only its targets, so one table in the front end prunes as well, and survives a new plan. |
| The front end remembers the nodes, and asks all if a rank is missing. Only for launchers that start each rank once, and for 10 s (061b73fa). | Found at once | Missed for 10 s | Withdrawn. Slurm reuses a step's name when it requeues a job, and PyTorch's jobs were never pruned. |
| Concurrent opens share one round trip that checks all nodes for claims | Found at once | Found at once | Not built. It bounds the load, but each open still takes as long as asking every node. |
| **The nodes promise to report changes, and a missing rank still asks all** | Found at once | Missed until the node's next scan, 1 s | Chosen. |

## The contract

A `JobWatchOperation` returns a node's claims in all jobs. The node then compares them each second for a minute, and from the first difference or
failed scan repeats a notice each second. The front end asks a node in every open while it has failed, has restarted, has sent a notice or has no
current promise. It renews promises in the background, only after an open that would have gained, so a session with one job pays nothing.

A pruned open counts only if each selected rank has exactly one claim. Otherwise the same operation continues on the other nodes. So an absent rank and
"not found" still have the answer of every node, and the only thing that rests on a promise is the absence of a second claim. A notice that a silent
daemon withholds is late until that daemon is suspect. Opens for writing, named groups, aliases, and `@all` of a job without a size ask every
node. So does a session of up to 32 nodes, where that is one level of the tree.

## Results

One 32-core AMD EPYC VM, three runs, open plus read in ms. The last row is one run on four busy cores, of 061b73fa.

| read | p50 | p99 | baseline's p50 |
| --- | --- | --- | --- |
| A random one of 1,000 jobs of 64 ranks, at 16,000 nodes | 1.5-1.9 | 4.5-6.0 | 0.70-0.81 in a session of its own, which has no relays |
| One rank by its job's path, at 1,024 nodes | 1.17-1.29 | 2.0-2.7 | 1.11-1.22 by its node's path |
| The same at 16,000 nodes | 1.8-2.3 | 108-148, the first of 30 | 72-78 with 45240b1 |
| `find` in a job of 512 ranks, on 16 and on 512 nodes | 639 and 772 | | |

The job's ratio is 2.0-2.5. We attribute the rest to the two levels of relays. Open plus read of a whole job of 16,000 nodes took 80-86 ms, and 75-84 with 45240b1.

# Reusing the member table

## Problem

Issue 40 blamed the front end's 223 ms at 160,000 nodes partly on the open. With a block or cyclic placement, the open already took 367 bytes and 0.7 ms
there, because relays join consecutive nodes into spans. But no benchmark had the placement of a job whose nodes get their ranks in another order than that of their names, as
those of torchrun or Kubernetes can. `simulate --scale 32000 --shuffle` shows it: 15 ms for each open against 0.4, all on the event loop after the last response.

## Options

| option | why not, or result |
| --- | --- |
| Nodes send only a digest, which relays add up. The front end asks a subtree again if its sum is new. | Not built. It saves 7.5 bytes a node beside the 24 of a read's labels, but every change of a job costs a second round trip, and the first read that the open carries would wait for it. |
| A cache by the digests of the responses | Not built. Relays send progress every 100 ms, so the responses of a large session are grouped differently each time. |
| A faster build | Its profile is flat: the largest item, a sort of the claims, is 10%. |
| **A cache by the sum of a 128-bit digest of each node's record** | Chosen. |

Every node still sends its record at every open, so the table is never older than the open. Only what follows from the records is cached: the table, the
duplicate claims, the folded names and their encoding in a checkpoint. Missing nodes, earlier ambiguities, a job's earlier size and the quorum are applied to each open. A change of one node
builds the whole table again. Open groups with one table count it once in the memory budget: it has 21 MB at 160,000 shuffled nodes. States below 4 KiB bypass the cache, since the digest of each node would cost more than their table.

## Result

The front end's CPU time in ms, on a loaded machine, one run each.

| | before | the first open | later ones |
| --- | --- | --- | --- |
| An open of 32,000 shuffled nodes in the simulator | 15.1-15.3 | 18.7 | 1.8 |
| The same with its read, checkpoint and text; 10.0-11.5 in block placement | 26.4-28.5 | 28.1 | 13.3-14.1 |
| Only the table, checkpoint and folded names of 160,000 shuffled nodes (median of 40) | 90 | | 4.9 |
| An open of 160,000 shuffled nodes in the simulator | | 64 | 6.6 |
| The same with its read, checkpoint and text | | 103 | 34-38 |

The first open of such a job thus still blocks the event loop for 60-70 ms. Its cost is spread over the names' runs of 88 bytes each, three sorts and new pages; a table of plain rank numbers would be the next step.

# Opening with a long selector

## Problem

One class pasted back as a selector is 768 KB for 119,744 scattered ranks. Every node received and parsed all of it.

| option | verdict |
| --- | --- |
| Open `@all`, and narrow at the front end | Not built. One trip, but `where` would read ranks that were not selected, a hung one would delay the open, and every later operation would carry a selection for each node. |
| Ask which names each node has, then send each its part | Chosen. Nodes evaluate an ordinary path, so missing members, quorum and duplicate ranks need no new logic. The nodes that have answered get their part in rounds, so a late one delays no other. |

A long selector of `nodes/` needs neither: the request's targets already apply it.

`bench/run long-selector --nodes 1024 --ranks-per-node 500 --samples 5`, three alternating runs, in ms. `@all` had a p50
of 11 to 23.

| | p50 | worst |
| --- | --- | --- |
| whole selector to every node | 1,077, 1,119, 890 | 1,324 |
| two trips | 181, 151, 149 | 199 |

At 16,000 nodes the open takes 0.37, 0.54 and 0.32 s, against 0.09 to 0.13 s for `@all`. At least half of that is the
front end's CPU time.

## What remains

Only the longest selector of a path is split. A listing still sends a long selector of ranks to every node, and so
does a `stat` that its first node cannot answer.

# Previews of a node that awaits a stuck member

## Problem

A node replies once. With a stuck member it does so at its deadline, 0.25 s before the front end's. A pause just then, or contents that take
longer to fetch, cost all its healthy members.

## Options

| option | outcome |
| --- | --- |
| The node replies earlier in proportion to its contents | Not built. It guesses the link's speed, takes that time from slow members, and does not help against a pause. |
| Several replies from one node | Not built. Covered sets, and so the overlap discard, are sets of nodes. |
| A second read with a short timeout | Not built. It samples each member twice, and advances the files that keep a state for each open. |
| **A second operation that returns the running read's results so far** | It samples nothing. It is an ordinary read to the relays, and costs nothing unless a read lasts half of its timeout. |

A preview stands for a node only if its reply is lacking, so each member is in one state. For that each node has its own exchange, because a merged
sum cannot be divided. That bounds previews to 64 nodes. More awaited nodes are usually a lost or overloaded machine, which further requests would not help.

## Cost and limits

A read with a stuck member sends one more request to each awaited node, which maps its contents twice. Contents that then change are fetched in vain.
There is no preview for a plug-in, with `children=true` or `stragglers=skip`, or beyond a quarter of a memory budget. A member that finishes after the preview is
still exposed to both faults.

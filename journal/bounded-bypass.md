# Bounding what a bypass costs

## Problem

At 160,000 nodes, a top relay whose machine was cut off grew to 650 MB, was still suspect a minute after the cut, and outlived
`tgfs down`. Its timers should have stopped, but its children on the same machine kept answering. So it suspected the other
children, monitored their children, suspected those, and ended with a link to each of 27,000 nodes. When it ran out of
descriptors, it took `EMFILE` for a refusal and reported the nodes as `down`. A front end that is cut off had the same
recursion, and the planner made it adopt every daemon.

## Options

| option | outcome |
| --- | --- |
| Stop the timers when the *parent* is silent | Rejected on paper. The relays below it on the same machine still have a parent, and the front end has none. |
| A window of unanswered links | Rejected on paper. Each window takes the 1 s of a probe, so 5,000 silent nodes behind 128 links take 40 s. |
| Infer from the address that all daemons of a silent host are lost | Rejected on paper. It helps a simulation, but a real rack has a host for each node. |
| **Child relays bypass as proxies, and a relay without one declines** | Built. |

A request already carries its route, so any relay can serve any subtree. A daemon opens at most 128 links for bypasses, and
then sends the failed relay's route to a healthy child. The proxies of a lost subtree thus form a tree of their own, with all
probes in parallel. Rendezvous hashing picks the proxy, so the next operation finds the links open. A relay with neither
links nor a proxy returns the targets as *declined*, which says nothing about their health, and its parent tries. A lack of
descriptors takes the same path. A parent now monitors only its planned children.

The front end has nobody to decline to. It exceeds the bound for relays that refuse connections or whose hosts still
acknowledge, because those prove that its own network works. Behind silent hosts it stops at 1,024 links.

## Whose evidence counts

- `TCP_INFO` tells a silent host from a silent process. A paused or starved daemon's kernel still acknowledges.
- A parent treats the unreachable nodes of a relay that has just been silent itself as declined. That replaced the 2 s in
  which every operation also went around such a relay.
- A relay forgets its suspicion of a silent host after 0.5 s if requests still target the node, since the front end skips
  the nodes whose failure it has accepted.

## What failed

The first version searched all peers for each hedge that found no room, at every tick. In a simulated front end that was
cut off from 4,096 nodes, that was half of the CPU time. The count is now constant-time, and such a hedge is retried after 250 ms.

The new faults of the simulator (an isolated machine, no descriptors, no route) found two older bugs in 30,000 seeds.
An operation that gave up a node marked the server that had replaced it as suspect. And a daemon could learn the epoch of a
dead front end after it had sent its join; see [names-and-epochs.md](names-and-epochs.md#a-front-end-without-its-directory).
One seed in about 20,000 still shows a node that recovers later than 3 s: two relays above it hang for longer than it does,
and each takes 3 s to be replaced.

# Probes: the first operation after a node hangs

[late-is-not-dead.md](late-is-not-dead.md) has replaced this design.

## Problem

A hung node became suspect after 1 s of silence plus 2 s without an answer to heartbeats, so the first operation after it
hung took 2.7-3 s. A shorter heartbeat interval would cost every idle node, and a shorter suspect timeout would apply to
nodes that nobody waits for.

## Design

A child that an operation has awaited for the hedge delay (250 ms) gets a heartbeat at once. A node with a slow member
answers it from its event loop. A child that leaves it unanswered for a quarter of the operation's time, and at least 1 s,
is suspect. Relays are probed too: of 41 hung machines among 4,096, one probably has a relay.

## What failed

The deterministic simulator rejected two versions, each for a healthy member that was labeled absent.

| version | failing seeds | cause |
| --- | --- | --- |
| The probe's age belongs to the attempt | 16 of 4,000 | One operation's timer expired on the younger probe of another. |
| At the timeout, ask one other child, and suspect once it answers | 1 of 6,000 | A relay was cut off for 1.35 s. When the cut ended, the other child's answer came first. |
| The probe ages only in ticks in which another child has answered | 0 of 20,000 | |

In the last version a parent sends one more heartbeat each tick (50 ms) while it has an unanswered probe. A parent that is
cut off or starved gets no answers, so its probes do not age, and the old timeouts apply. They also apply to a parent
whose children all hang.

## One operation's limit became everybody's

An expired probe made the child suspect, so a client with `timeout=2s` gave up a paused node for a client with `timeout=30s`.
Each operation now compares the probe's age with its own limit, and health changes only after the regular 3 s. The age
stays with the child, so the next short operation still does not wait. The exception is a child whose host acknowledges
nothing: it is suspect after 1 s whatever the timeout, since load does not silence a kernel.

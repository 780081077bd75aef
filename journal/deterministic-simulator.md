# The deterministic simulator

## Problem

The promises depend on races between retries, hedges, restarts and deadlines that real processes hit rarely and
never twice in the same way.

## Design

- The ground truth is a model process table that logs every read and write. The checker does not inspect daemon
  state or messages, so it survives changes to the protocol.
- Each seed enables a random subset of the kinds of fault, and faults follow a client's action by 10 us to 400 ms.
- Safety alone is too weak: a system that reports every member as timed out keeps all five promises. So the checker
  also requires each healthy member to be `ok`. Every bug below was found by that rule; no seed broke a promise.

A seed takes about 3 ms of CPU time and runs about 35 operations.

## What it found

At first 35 of 4,000 seeds failed.

| Bug | Fix | Failing seeds afterwards |
| --- | --- | --- |
| A relay that could send but not receive suspected all its children, and its progress replies prevented the hedge. A relay that could only receive delivered such suspicions when the cut ended. | A relay that hears nothing for 1.5 s stops its timers. For 2 s after a long silence, a parent ignores a relay's faults and also sends around it. | |
| A call counted as stuck the moment its deadline passed, so one tool's 20 ms timeout failed another tool's read. | First attempt: the call must also be 100 ms old. | 31 of 40,000, with both fixes |
| That age included pauses of the node itself. | The call gets 50 ms from when the node sees it overdue. | |
| Two connection resets in a row marked a listening node as down. | Up to four resets are retried at once; a refusal is not. | 3 of 100,000, with all four |

An attempt that gained nothing: sending around a recovering relay when it reports nodes as unreachable. In the
failing seed the parent had only just connected to that relay, and could not know of its earlier silence.

After one more kind of fault was added, 2 of 100,000 seeds (3.5 million operations) fail. All five remaining
failures are of two kinds, and both give a correctly labeled partial result:

- A node sends one reply, so with a slow member it replies just before the deadline. A relay that hangs then
  costs the node's other members. A fix needs coverage by member instead of by node.
- A suspicion from a relay that was cut off is accepted because a second relay fault hides the cut or delays the
  correction.

1,500 seeds under AddressSanitizer and UndefinedBehaviorSanitizer found nothing.

## Mutations

| Removed | Violation | Seeds of 4,000 that report it |
| --- | --- | --- |
| Overlap check | A sum counts a member twice | 43 |
| Ledger | A write is applied twice | 454 |
| Order check | A write is applied after a later one | 18 |

A fault that holds a relay's requests and then pauses the relay was expected to make the last row much more
frequent. It moved it only from 3 in 1,000 to 18 in 4,000.

## Scale (simulated)

Fan-out 32, 32 ranks a node in 40 scattered classes of 4 KB. One run each on a shared AMD EPYC virtual machine
under heavy load, with the front end's caches evicted by the other daemons, so compare CPU times only with each
other. Cells are messages in the whole tree / bytes into the front end / front-end CPU time.

| Phase | 16,000 nodes | 48,000 nodes | 160,000 nodes |
| --- | --- | --- | --- |
| Launch over 4 s | 280 k / 1.3 MB / 350 ms | 562 k / 3.3 MB / 742 ms | 1,152 k / 10.4 MB / 3,889 ms |
| Open | 33 k / 320 KB / 7.7 ms | 99 k / 991 KB / 14 ms | 330 k / 3.6 MB / 52 ms |
| Read | 33 k / 396 KB / 5.8 ms | 99 k / 1.2 MB / 18 ms | 330 k / 3.8 MB / 43 ms |
| Write | 33 k / 175 B / 0.2 ms | 99 k / 23 B / 0.1 ms | 330 k / 63 B / 0.2 ms |
| Read as 1% of relays crash | 33 k / 437 KB / 14 ms | 100 k / 1.2 MB / 19 ms | 334 k / 3.8 MB / 59 ms |
| The next 4 s (repair) | 134 k / 14 KB / 43 ms | 401 k / 17 KB / 58 ms | 1,328 k / 79 KB / 304 ms |
| Read with 10% of nodes hung | 30 k / 368 KB / 9.3 ms | 89 k / 1.1 MB / 23 ms | 298 k / 3.6 MB / 58 ms |

Nothing grows clearly worse than linearly. For ten times the nodes, the largest factors are 12.5 for the bytes of an
open in the whole tree, which has one more level, and 11.1 for the front end's CPU time at launch.

For about 10 s after a launch, heartbeats are up to twice the idle rate: parents from earlier plans of the tree
keep their links until those expire.

A false alarm: the last row first measured 449 ms at 160,000 nodes, and 58 ms with glibc's fast bins off. All daemons
share one heap here, so the scale mode turns fast bins off.

## A pause at the deadline

In seed 201 of `--overload`, a node awaited a stuck member for 4 s, and was then paused until the deadline. Its other members timed out, which the rule "a single pause under 3 s is no failure"
rejected. A node sends one reply, so nothing could have brought them. The checker now accepts exactly that: a pause that begins while the node awaits a member of the operation, and outlasts the operation.

# Events: a notice up, then an ordinary round trip

## The problem

Tools could only poll. At 512,000 ranks one read of all nodes takes about 80 ms, so polling can neither meet 20 ms nor be
cheap. Each event had to arrive once across relay crashes, and a quiet member had to differ from an unreachable one.

## Options

| option | why not, or why |
| --- | --- |
| Poll with acknowledgements, as `follow/` does | The latency is the polling interval plus a round trip to all nodes. |
| One long-pending read, to which nodes reply when they have an event | The router reads a pending request as work: relays send a keepalive every 50 ms, and silence leads to hedges. Each reply covers its node, so every event needs a new request. |
| Push the events themselves up the tree | One crossing instead of three, but relays would need acknowledgements, retransmission and removal of duplicates: a second copy of the covered sets. |
| **Push only a notice, and pull from the notifying nodes** | Chosen. The notice needs no reliability, and the pull is an ordinary exchange with its bypasses and ledger. |

Only the last was built; the others were rejected by reading the router. The two further crossings cost under 1 ms.

## Details that matter

- **The cursor is implicit.** A node keeps the batch that it took last. The next operation confirms it, unless its argument
  names the first operation whose reply was lost. So a healthy node has no argument, and the front end no state for it.
- A merged reply can cover a node for which a relay has refused the request. Such a node must keep its mark of a lost reply, so the
  subscription needs the exchange's failures at the time of each state.
- **Lost notices.** A node repeats its notice each second, to every parent link. A change of the failed relays or of the plan makes a
  waiting read ask all nodes, at most once a second.
- **Quiet needs proof.** A read that has found nothing asks all nodes shortly before its timeout. With the default of 5 s that is one
  round trip in 2.5 s, less than the heartbeats; with `timeout=1h` it is one an hour. A result that returns early with events lists as `ok`
  the nodes that are not known to have failed. Their events are late at worst.
- **No filter.** The first failure needs a time, which would make every content distinct in `classes`. Event classes keep the earliest
  time and its member instead.
- The mount waits without consuming, and only then reads, so a signal loses no event.

## The cursor belongs to the client

A replacement of the front end lost the implicit cursor, and a library read that timed out lost its result. Each result now carries a cursor: the
operation number from which the client lacks events, with exceptions for lagging nodes. It has a few bytes without faults. A read presents
it, and if it is not the latest one, the front end marks every node as lost from there. That is the existing argument, so nodes needed
one change: a repeated batch keeps the number of the operation that took it.

The mount's stream was in the front end, which returned a result in pieces. The client now takes whole results, which removed a request and a class.

## What went wrong

`continued` was published after `SIGCONT`. A released process that died at once had its exit published first, and lost that event in one
of about ten runs of a test. The intent is now recorded before the signal, and whichever event comes next publishes it.

## Measured

`bench/run events`, from a node's event until a waiting Python client has it, with every event checked. 32 cores of an AMD EPYC, three runs of 200 events:

| 16,000 nodes, 512,000 ranks | p50 | p99 | worst |
| --- | --- | --- | --- |
| One rank | 1.0-1.1 ms | 3.1-11.0 ms | 6.1-12.5 ms |
| All ranks, from the first stop to the last event, the write included (6 samples a run) | 214-223 ms | | 227-240 ms |

In the simulator, a read with `timeout=1h` causes no operation in ten quiet minutes.

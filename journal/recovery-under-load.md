# Recovery from a partition under load

## Problem

At 160,000 nodes with nine clients, the last nodes returned 30 s after a partition of four machines had ended, and up to 2,506
nodes of other machines were absent meanwhile. The front end discarded 34,707 replies. The deterministic simulator had never
shown this, because its work takes no time.

## A model of load

In `LoadedClusterTest`, 2,048 nodes in four levels share 16 machines. Each message and handshake queues for its machine, and
takes the share of its time that it takes at 160,000 nodes. Three clients list all ranks every 300 ms.

With costs about three times too high for relays, the old protocol collapsed without any fault: late relays were hedged, the
handshakes made more of them late, and after 20 s no node was up. With the present costs, counting messages by type on a
machine that had returned showed the next cause: each node answered eight heartbeats a second, on the links of past bypasses.

## Changes

Each row removes one change from the set of all. Times are virtual seconds from the end of the partition to the start of the last
partial listing, for one seed. The run is chaotic, so differences below 0.5 s mean nothing.

| without | 4 machines, 12 s | 8 machines, 45 s | the front end, 45 s |
| --- | --- | --- | --- |
| Nothing | 0.7 | 0.9 | 2.4; 877 links |
| The backoff of hedges | 5.5, **all 16 machines absent**; 3,146 hedges instead of 66 | | |
| Adopters keep their orphans in later plans | 3.4 | | |
| No heartbeats on unused links | 1.3 | | |
| One witness heartbeat in three ticks, and only while nothing arrives | 1.0 | | |
| One keepalive a link, not one a request | 0.9 | | |
| A hedged attempt's discarded reply is left to the hedge | 0.9 | | |
| Any responsive relay can be a proxy | 0.7 | 0.6; 268 links instead of 78 | |
| The front end retries what it could not reach | 0.7 | 0.9 | |
| A relay without a parent keeps its subtree | | 0.7 | 7.4; 2,165 links |
| An isolated front end plans no repair and blames no node | | | 3.6 |
| It discards its suspicions at the first answer | | | 3.3 |

The retry gains nothing here. It serves `LostRelayHostsTest`, and a front end without descriptors. Faults now also travel as
sets of daemons, not as a string for each; that gain was not measured.

## At 160,000 nodes

Four clients read, one wrote and one listed. In two runs, four machines were cut off in one direction for 12 s. No node of another
machine was absent, and the reads that began 1 to 3 s after the end were complete. Without a fault, the front end made 1 or 2 hedges in a
launch and 10 to 25 reads of one client. With five clients that saturate the machines, it made 29 needless ones in 10 s.

## What failed

- **No bound behind a relay whose host answers.** When the front end's own cut of 12 s ended, it grew to 501 MiB. We infer that its
  suspect relays then looked hung, so that it dialed all their children: 4,096 nodes did not reproduce it. With the bound, two
  such cuts peaked at 201 MiB and 700 descriptors. The reads across one of them lacked 64 nodes that it had dialed during the cut, so
  a daemon that hears from nobody now blames only its own children.
- **A backoff after every hedge** took seconds for eight relays that really hung together. A hedge that delivers all nodes
  while its relay is still silent now resets it. Counting the first delivered node as a success was too generous: at 160,000
  nodes, some child always answers before its busy parent.
- **Keeping a joining daemon as a peer** made its relay send it a heartbeat, which the daemon took for its admission. One seed
  in 6,000 showed a new node server that then exited as "replaced".

## The simulator's absent nodes

| seed | cause | fix |
| --- | --- | --- |
| 31006797, 31026493 | A node recovered below hung relays, and the front end skipped it until each had been replaced. | Twice a second, it sends suspect nodes an empty operation, which bypasses relays like any other. |
| 31006967 | A node answered at its deadline because of a slow member, and its relays were cut off just before. | Shortly before the deadline, the front end asks up to 128 remaining nodes directly. |
| 31006953 | A relay without links declined late, and its proxy did not finish. | None of its own: the seed had stopped failing, and its kind has not recurred with more proxies and the retry. |
| 32016572 | A relay that could receive but not send suspected its children. Its report reached a new parent, which believed it. | That empty operation must confirm a suspicion first. |

## A relay that crashes while it holds replies

A relay that waited for one node held the others' replies for 100 ms, so its crash repeated them all. At 16,000 nodes on 32 idle
cores, one node was paused and a relay above it killed after the time of a healthy read, about 72 ms. Three runs of six faults:

| design | open plus read, ms | above 110 |
| --- | --- | --- |
| As before | 95-144 | 7 of 18 |
| The parent connects to the children of its last awaited relay ([patch](alternatives/connect-before-the-hedge.patch)) | 86-141 | 2 |
| **The relay passes on what it has when one child is left** | 77-91, and once 129 | 1 |

The final rule counts nodes instead of children: at most a sixteenth are left.

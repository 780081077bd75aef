# A standby on another host

[A later protocol](takeover-protocol.md) has replaced the replication, the witnesses and the handover below. The fencing and the clients still apply.

The loss of the front end's host ended the session's groups, and nothing worked until a person ran `tgfs up`.

## Who replicates

| option | outcome |
| --- | --- |
| A process beside the supervisor ships the roster file and the journal's memfd. | Rejected on paper. It cannot hold a join until the standby has it, and the simulator cannot run it. |
| Consensus among three hosts | Rejected on paper. Every open would wait for a round trip, and the nodes have to fence anyway. |
| **The front end sends each change to one standby, which is a state machine too.** | `src/protocol/standby`. Only a join waits for the standby, at most 1 s. |

The journal's changes are not awaited. A client on the standby's host gets its response on the same link, behind the change. A client
elsewhere can have an open confirmed that the standby lacks, and then gets `ESTALE`.

## Fencing

The bits of an epoch from 42 on are its *term*. A takeover raises the term, and nothing else does, so no restart on the old host outranks the
successor. A front end used to raise its epoch at any join with a higher one. It now steps down instead if that epoch belongs to another
address: otherwise its waiting writes could follow the successor's. A daemon that refuses an old term says who has replaced it.

Operation numbers get the term's offset too, because event cursors and write records compare them, and two hosts' clocks differ.
A client names its last term when it connects, so it never returns to an older front end.

No promise needs the old front end to stop. It reaches only nodes that have not seen the successor, and labels the others absent.

The first guess was that the order between *different* clients of the two needs a lease of a majority of the nodes, without which a front end
refuses every call, which promise 5 forbids. But the promise is about one member, and only one history breaks it: the successor's write returns as
`unknown` while it is in transit, the old front end's later write takes effect, and then the first one arrives with the higher term.

| option | outcome |
| --- | --- |
| The node refuses a write that brings a new term. | Rejected on paper. A delayed heartbeat can bring the term just before it. |
| The successor waits for all nodes before its first write. | Rejected on paper. One paused node would fail the write everywhere. |
| **It sends a write only to nodes that have responded in its term, and probes the others meanwhile.** | `WriteFence`. The first write to a node takes two round trips, and none does in term 0. |

The simulator's check compared only the writes of one client. Extended to all, it failed on the old code in the scripted race, and in seed 93 of the random
test. With the fence, 4,000 seeds with 4,900 takeovers pass. My first probe had the write's operation number, so the ledger answered the write with
the probe's result; the simulator reported that at once.

## When to take over

| evidence at the standby | wait | why |
| --- | --- | --- |
| The host acknowledges nothing. | 0.5 s | |
| The port refuses. | 1.5 s | A supervisor restarts the front end sooner. |
| An open link is silent. | 2.4 s | A supervisor kills a stopped front end within 2.25 s. A front end that is only busy for that long is replaced too, unlike without a standby. |

Then most of up to seven *witnesses*, children of the front end, must report 1.5 s without contact. Without them, a standby that was
cut off for two seconds would return with a higher term and an old journal, and take the session from a healthy front end.

My first version had only those witnesses. The history checker killed both top-level relays with the front end, and no takeover followed in 60 s.
Now a reserve from anywhere in the tree is asked if no witness answers. Below a live relay it notices the loss only after 8 s.

## Clients

A standby forwards its host's connections to the primary, and a front end that steps down becomes the standby. So the session socket
works on both hosts at all times, and a takeover is an ordinary reconnection. `--connect` needs no notion of an active host.

A crash of the standby, or a break of its link, used to close its clients' files, although the front end was healthy.

| option | outcome |
| --- | --- |
| Resume the byte stream, as the tunnel does for ssh. | Rejected on paper. The offsets die with the standby's process. |
| The new connection takes the old one's file objects. | Rejected on paper. After a lost response, their state is ahead of the client's. |
| **The front end keeps the old connection for 10 minutes, and the client restores its files as at a successor.** | A random key in the first request names the old connection, which then runs no further request. This also serves a remote client that changes its gateway. |

A writable exported file was at first not taken over, because its old object could continue a commit beside the new one. See
[client-files-across-routes.md](client-files-across-routes.md), which also has the present limit of an hour.

Left: a forwarded connection should carry its client's process session, for `results/last`.

## A primary that restarts before the takeover

Its journal died with the supervisor. It began a new lineage, whose first heartbeat made the nodes release all groups.

| option | outcome |
| --- | --- |
| The standby takes over when it sees an empty journal. | Rejected on paper: the nodes have released the groups by then. |
| The host starts as a standby, and becomes the primary if none answers. | Rejected on paper: a second change of role before `up` has its answer. |
| **It contacts no daemon for 1.5 s, and answers a standby that has state with a `Handover`.** | The roster records that the session has had a standby, so no other session waits. |

With two nodes, `tgfs up` right after the kill took 0.08 s, and 1.53 s if the standby was dead too. 1,500 seeds with 2,097 takeovers pass.
A standby that is unreachable for those 1.5 s still loses its state.

## What the tests found

The simulator's roaming clients found nothing in 3,000 seeds. The history checker's first run lost every group: a front end with a fixed port starts
its roster with `unknown_nodes`, a restore dropped that entry, and all `NodeId` values moved. The count in the lineage record caught that only
until another daemon had joined, also without a standby. The entry now keeps its place, and the record has a checksum of the order.

After a reboot, `tgfs up` and `down` on the old host talked to their own front end, which stepped down in the middle of their calls. A first front
end with a restored roster now accepts no client until a daemon has responded, for at most 0.5 s.

A cut of only the primary's input took 4.9 s, because its heartbeats still reached the witnesses. They now count a host that acknowledges nothing as lost: 1.6 s.

## Measured

`bench/run front-end-faults` and `bench/run takeover`, on a loaded 32-core machine: from the fault to the end of a complete, checked read on an open descriptor, in ms.

| fault | 2,000 or 3,000 nodes, 3 cores | 16,000 nodes, 32 cores |
| --- | --- | --- |
| The front end is killed. | 144, worst of five 154 | 677, worst of three 973 |
| It is stopped. | 2,389, worst 2,403 | 2,862, worst 2,927 |
| Its host is lost. | 1,526-1,629 | 1,618-1,942 |
| It is killed with its supervisor. | 1,701-1,865 | 1,831-1,998 |
| Both are stopped. | 2,498-2,592; 4,142 with a first limit of 4 s | 2,616-2,869 |

Open plus read at 2,000 nodes, p50 of three alternating rounds: 38.3-40.0 without a standby, 40.0-40.7 with one, and 42.1-46.3 forwarded. At 16,000
nodes the noise hid any difference: 79-116, 84-105 and 100-107.

A first run at 16,000 nodes, in which healthy reads took 300 ms, ended at its second or third takeover with an error whose text was lost. The 12
takeovers of two later runs, which the table has, all gave complete reads.

Under a defined load, four readers without a pause, at 16,000 nodes on 30 cores beside compilations at idle priority; p50 and worst of three, in ms:

| fault | first run | second run |
| --- | --- | --- |
| The front end is killed. | 308, 318 | |
| It is stopped. | 2,573, 2,672 | |
| Its host is lost. | 1,858, 1,866 | 1,880, 2,169 |
| It is killed with its supervisor. | 1,982, 1,985 | 1,951, 2,053 |
| Both are stopped. | 2,761, 2,820 | 2,812, 2,918 |

Three rounds of the healthy job again decided nothing: with a standby, it took 1.12, 0.92 and 0.96 times as long. Twelve rounds of eight reads did. The
median of their p50s is 71.7 ms without a standby (70.1-82.4), 72.9 with one (68.2-77.2), and 81.0 forwarded (77.0-90.3). The supervisor costs nothing that
`bench/run compare-cpu` can measure: 77.3 us a node with it, and 77.8 with `--no-restart`, in three clusters of 2,000 nodes each.

The history checker's scenario passed 69 of 70 recordings with timeouts of 5 and 0.3 s. In the other, seed 30 for 20 s, a healthy node was late for 4 s while relays
were cut off from half of the hosts, long after the takeover.

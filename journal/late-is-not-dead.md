# Late is not dead: relays observe, and the front end decides

## Problem

Each parent gave up a node by its own timers: after a quarter of the operation's time, after 3 s of heartbeats, or after 1 s of
host silence. So a node on a busy host was lost after 1.3 s, and a relay that lost packets or was cut off gave up healthy nodes
(`lossy_relay_host_costs_healthy_nodes.sh`, `packet_loss_gives_up_healthy_node.sh`). Seven mechanisms had been added, one for each
failing seed, to undo such verdicts: a witness for probes, a recovery time after a relay's silence, an expiry of suspicions, a
relay's isolation timer, inherited host silence, a set of disconnected nodes, and a floor for each operation's probe timeout.

The common cause: a relay cannot tell a lost host from its own loss. Only a daemon above it can.

## Design

- `LinkMonitor` gives each link one of eight states, from two kinds of evidence: whether the host acknowledges, and whether the daemon
  responds. It has no I/O, and a model test checks that each state has its evidence.
- A relay never gives up a silent or late node. It names its *stragglers* in each reply, and keeps waiting.
- A parent passes a child's stragglers on only while that child's keepalives arrive. So what reaches the front end was observed
  through a chain that is responsive now.
- `FailureDetector` sums those observations for each daemon, and holds all limits: 875 ms of silence, 4 s of unbroken lateness, and
  60 and 400 ms for `stragglers=skip`. A relay that returns from a partition starts from zero, so its stale suspicions need no rule.
- The early result needs no mechanism of its own. It is the same set with lower limits.

The front end's sample of up to 64 direct connections stays: nothing else shows that a relay is cut off from only its nodes.

## Options

| option | outcome |
| --- | --- |
| The observer's link carries the age, and the front end only samples | Rejected on paper. A sample that is filled by a real dead rack would confirm the stale suspicions of another relay. |
| A late node is awaited until the deadline, without a cap | Rejected on paper. With `timeout=1h`, one paused daemon would hold a read for an hour. The cap is 10 s. |
| Connect to every daemon of a lost subtree at once | Rejected on paper. If only the top relay is lost, that is 32,000 needless TLS handshakes at 160,000 nodes. |
| Bypass all levels of a host as soon as one link to it is silent | Rejected on paper. One lost packet would cause the same handshakes. |
| **The same, but only after the host has also ignored a new connection** | Built. A host costs two steps whatever its depth. Each further level on another lost host costs about 30 ms. |

The price: the first ordinary read after a node server hangs takes 4.2 s instead of 1.3 s.

## What failed

`LoadedClusterTest` saturates 16 machines and cuts off four. It rejected three versions.

| version | result | cause |
| --- | --- | --- |
| Probe a node after a fixed 125 ms | Three healthy machines absent | The probes took the last spare capacity. With 250 ms, that seed passed. |
| Add twice the smoothed delay of recent probes to that time | Collapse in 3 of 4 seeds | Each late node got a health check, several checks ran at once, and their hedges reset the backoff. |
| One check of stragglers at a time | Collapse in 2 of 4 seeds | Late relays were hedged to nodes on the same busy machine, whose backlog grew to 2.5 s. |
| **The hedge delay is at least that smoothed delay too, and checks never skip the backoff** | 8 of 8 seeds pass | |

With only the first half of the last change, 3 of 4 seeds passed.

- A proxy without free links held a silent relay's nodes until that link was lost, 1 s later. It now declines them at once. The first
  listing after the cut went from 3.6 to 2.1 s.
- A relay sends one keepalive for all requests of a link. The parent ignored it if it named a gather that had ended, which early results
  made common. A read during the loss of 10% of 16,000 nodes took 1.85 s, and takes 0.97 s without that.
- Replacing a silent link after 440 ms repeated fetches while the front end itself was cut off. An established link is now replaced that
  early only if another peer responds.
- "Still silent if anything is unacknowledged" never ended on a link with a round trip of 600 ms, because each handshake flight is
  outstanding in turn. The transport's silence must now have grown with the link's.
- The largest round trip ever seen set all limits. Reads of 2 to 3 s appeared after hosts had returned; we infer that a SYN had waited for
  ARP. Each link now uses its own, which is the kernel's minimum.

## Repair

A repair planned the whole tree, so it was delayed by 6 us a daemon. It now starts from the saved healthy tree and rebuilds only the routes
above orphans and adopters. A test compares it with a whole plan in 300 random states. It still copies two arrays of the roster's length.
The silent relays fail together with the first node, and the repair waits 200 ms, so a lost host needs one plan. Without that wait, it needed up to three.

## Measured

`simulate --scale N --machines M`, in virtual ms. Work takes no time there, so these are the protocol's own delays, on top of a read's time.

| nodes, machines | loss | early read | ordinary read | later read |
| --- | --- | --- | --- | --- |
| 16,000, 100 | A top relay's machine | 182 | 994 | 2 |
| | 10% of the machines | 162 | 974 | 2 |
| 16,000, one for each node | A top relay's machine | 144 | 956 | 2 |
| | 10% of the machines | 187 | 999 | 2 |
| 160,000, 32 | A top relay's machine | 173 | 986 | 3 |
| | 10% of the machines | 179 | 990 | 4 |

`bench/run network --nodes 2000 --hosts 20 --samples 60`, on four cores of a busy machine. Each version ran once, with three rounds of each
condition. Cells are p50 / worst in ms. No read lacked a healthy rank.

| condition | 45240b1 | e6c77350 | with `stragglers=skip` |
| --- | --- | --- | --- |
| No fault | 65 / 89 | 77 / 123 | |
| A top relay's host lost | 67 / 4,756 | 71 / 1,163 | 74 / 246 |
| 10% of the hosts lost | 66 / 4,756 | 69 / 1,177 | 71 / 243 |
| Both, with 1% loss and hung nodes | 334 / 4,755 | | 96 / 721 |

With 300 reads, the last condition had a p99 of 738 ms, and lacked no healthy rank. At 5% loss, an early result skipped a healthy node in 1 of 60
reads, and with blocked UDP, 1% loss and lost hosts in 2 of 60. A limit of 100 instead of 60 ms gave 0 and 2 of 60, which shows no gain, and
failed `LostSubtreeTest`, so it stays at 60 ms.

The code did not shrink. The peer table and the router lost the seven mechanisms and 92 lines, but the link states, the detector and the
early results added about 500.

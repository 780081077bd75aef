# Packet loss

## Problem

An open plus read at 2,000 nodes sends 4,000 messages, nearly all of one packet. With 0.1% loss almost every read lost one, and the
median went from 32 to 233 ms. Nothing follows a lone packet, so no acknowledgment shows the gap, and Linux adds its minimum timeout of
200 ms to the tail loss probe when one packet is in flight (`tcp_schedule_loss_probe`). A lost SYN costs 1 s.

## Designs

All but the first need to know where a response is due. The protocol says so with an `AwaitedResponse`. Only the parent has a timer,
because a timer after each reply would wake every node server twice.

1. **A lower timer.** `TCP_RTO_MIN_US` of 12 ms, `TCP_DELACK_MAX_US` of 8 ms and `TCP_RTO_MAX_MS` of 1 s. Linux 4.18 has none of them.
2. **Probes on the connection.** The parent sends two tiny frames, and the child answers each. They cause selective acknowledgments in
   both directions, and RACK then retransmits.
3. **Copies in datagrams** (kept). The parent sends a UDP datagram with the offset up to which it has the child's byte stream, and with
   the start of its own unacknowledged bytes. The child answers likewise. The bytes are those that TLS has already written to the
   connection. The receiver gives them to libssl, and discards them when TCP delivers them later.

[The patch](alternatives/low-timer-and-tcp-probes.patch) for 9c917b48 has designs 1 and 2, and the variants of the schedule below, behind
environment variables.

DTLS and QUIC were not built. OpenSSL 3.0 has no QUIC. DTLS would need a second handshake and a second session for each link, sequence
numbers to merge its messages with TCP's, and its own fragmentation. Design 3 needs none of that, and no cryptography: TLS already assumes
that an attacker controls its byte stream. The messages keep their order, the protocol does not know of the second path, and a network
that blocks UDP leaves plain TCP.

**Its security equals TCP's.** A datagram names its link by 128 bits of the receiver's TLS hello. Whoever can read the connection's packets
can forge one and make the link fail, as with a forged reset. Responses go only to the address that the link has authenticated or dialed,
and have at most 16 datagrams.

## Comparison

`bench/run network`, which drops TCP and UDP alike, also on loopback. Cells are p50 / worst in ms. Every answer was checked, and no read
lacked a rank. The kernel was Linux 7.3 with BBR and 250 ticks a second.

| 16,000 nodes, 100 hosts, 32 idle cores, 40 reads | no loss | 0.1% | 1% | 5% |
| --- | --- | --- | --- | --- |
| 1: lower timer | 79 / 83 | 100 / 113 | 114 / 160 | 187 / 1,195 |
| 3: datagrams, with the kept schedule | 82 / 89 | 84 / 96 | 90 / 95 | 126 / 177 |

| 1,100 nodes, 10 hosts, 4 cores of a loaded machine, 24 reads | no loss | 0.1% | 1% | 5% |
| --- | --- | --- | --- | --- |
| 1: lower timer | 46 / 70 | 45 / 60 | 63 / 84 | 98 / 166 |
| 2: probes on the connection | 41 / 69 | 48 / 110 | 77 / 246 | 387 / 700 |
| 3: datagrams | 48 / 65 | 41 / 74 | 57 / 169 | 102 / 152 |

Each row is one run. The large run of design 2 was cut off by a time limit.

- Design 1 is good on a new kernel until losses repeat. It sent 9% more segments without loss, and does nothing on 4.18.
- Design 2 repairs single losses. The probable reason for its tail is that TCP sends no tail loss probe during a recovery, and that the
  reduced window holds back further probes, so a lost retransmission still waits for the timer. At 1% loss and 32,000 messages, that is
  three messages of each read. This is from the `tcp_recovery.c` of a 4.19 tree and from later versions of `tcp_output.c`; 4.18 itself was not run.
- Design 3 sets no socket option that 4.18 lacks, so its figures are those of the default on every kernel.

Design 1 would still help where UDP is blocked and the kernel is new. It was not combined with design 3: a peer with an old kernel delays its
acknowledgments for longer than that timer, and the failure detector counts TCP's timeouts.

## When to probe

A needless probe costs about as much as a request, and on a saturated machine healthy responses take tens of milliseconds. Each rule was
switched by itself at 16,000 nodes, as above, in one run each.

| rules | no loss | 0.1% | 1% | 5% | datagrams a read without loss |
| --- | --- | --- | --- | --- | --- |
| Only a first delay at the 97th percentile of recent responses, from 2 to 40 ms | 82 / 89 | 115 / 149 | 124 / 152 | 160 / 368 | 701 |
| With all three rules below | 83 / 88 | 89 / 102 | 95 / 110 | 126 / 348 | 1,316 |
| All but: the last eighth of the links is probed right after the others have responded | 83 / 88 | 116 / 132 | 126 / 138 | 139 / 353 | 1,115 |
| All but: for 10 s after a loss, the first delay is twice the time that a probe's answer takes | 84 / 88 | 88 / 96 | 94 / 111 | 138 / 178 | 1,193 |
| All but: a child that was probed sends its response on both paths (**kept**) | 82 / 89 | 84 / 96 | 90 / 95 | 126 / 177 | 737 |

So the stragglers' rule is the gain, and sending on both paths gains nothing. The shorter delay after a loss shows only where the
machine is not saturated, as on a real cluster. At 256 nodes with 1% loss, the worst of 60 reads took 36 and 50 ms with it, and 91 and 118 without.
The cause of the reads of 350 ms at 5% was not found.

## Handshakes

| lost packet | repair |
| --- | --- |
| SYN, its answer, or the client's hello | A second connection, on the schedule of the probes. The first one stays, because it may only be distant. |
| The server's hello | The same, at most four times, and only within 10 s after a repair. Otherwise it looks like a busy daemon, and more handshakes would add to an overload. |
| The client's last message | A datagram, which the acceptor gives to the handshake. |

Joins await no response in this sense, and still rely on TCP.

## Wrong guesses

- That `tcpi_last_ack_recv` shows a host that hears us. A host whose input is dropped keeps retransmitting, and those packets update it.
  While TCP times out, only an advancing offset now ends the silence.
- That the smoothed round trip of a handshake is the link's. A SYN can wait 1 s for ARP, so links use `tcpi_min_rtt`.
- That the copy of the output costs nothing. See [daemon-profile.md](daemon-profile.md).
- That waits on one link rarely overlap. With 16 clients at 1,000 nodes they nearly always do, and the daemons sent 42,000 datagrams in 6 s.
  Since each response postpones the link's next probe, they send 12,000. The latencies did not differ.

## With the new failure detector

The tables above predate it, and show the best of seven schedules. On 4363ef69, two runs of 100 reads at 16,000 nodes were worse. The host withheld CPU
time during the second, and a third run timed out.

| run | no loss | 0.1% | 1% | 5% |
| --- | --- | --- | --- | --- |
| 1 | 83 / 90 | 85 / 98 | 100 / 167 | 189 / 426 |
| 2 | 110 / 167 | 90 / 119 | 102 / 204 | 190 / 360 |

The TCP segments of a read at 5% rose from 57,000 to 74,000. An unverified guess is that lateness under loss now causes needless bypasses.

## Silence under loss

The guess above was right. At 4,000 nodes on four cores with 5% loss, 30 reads opened 6,824 connections. The failure detector assumed that load does not
silence a host. But after a lost packet or acknowledgment, TCP sends nothing for 200 ms, and only a daemon that has a CPU answers the datagrams. So a
busy relay looked silent after 60 ms, and such a bypass has no rate limit. One lost SYN of the bypass then made the whole host look lost.

| option | outcome |
| --- | --- |
| Add the recent delay of probes to the 60 ms while the network is lossy | Not built. It is an estimate, and slows the detection of a lost host. |
| Further tiny segments on the connection | Not built. Their acknowledgments can be delayed too, and the window may be closed. |
| **SYN probes** (`HostProber`) | Built. The kernel answers at once, also if UDP is blocked, and `TCP_DEFER_ACCEPT` hides them from the daemon. |

A link that has been silent for 45 ms counts as silent only after four probes in a row have failed, which takes 12 ms. After 500 ms the link's own silence
counts again, because a firewall may have lost just that connection. Probes are shared by host, which saves more of them here than with one node a host.

| p50 / worst in ms, 5% loss | before | after |
| --- | --- | --- |
| 4,000 nodes on four cores of a loaded machine, 30 reads | 250 / 549 | 116 / 184 |
| 16,000 nodes on 32 idle cores | 189 / 426 in 100 reads | 124 / 338 in 300 |

**What failed.** The first version forgot a silent host after 500 ms. While it probed again, it reported a short silence, which the link's monitor took for
an acknowledgment. So lost hosts flapped, and 5 of 12 reads during the loss of 10% of 16,000 nodes lasted until the deadline. Nothing showed at 4,000 nodes, and
the simulator has no transport. A verdict now stays until a probe succeeds: 0 of 10.

The second connection attempts were outside the bound on bypass links, so a relay that was cut off used 256 descriptors. A daemon now keeps 16 of them, and that relay peaks at 172.

## On many machines

One machine leaves two questions. Its namespaces share a kernel, so a SYN probe is answered within the call, and each of its hosts has 160 daemons whose
links to each other never leave it. Do the probes and the repair work when every node's link crosses a real network? And it cannot run 160,000 nodes: is a lost
host found within H + 1.2 s there? That needs 32 machines of four cores, which is the least memory for them, and one for the front end.

The machines were virtual, with a tunnel for a network, and one lost half of its CPU time to its host. Every answer was checked, and no read lacked a healthy node.

**16,000 nodes, each on another machine than its relay.** The tunnel limits packets a second, so a read's 500 requests to one machine queue for about 100 ms. That was a collapse
which no run on one machine had shown.

| version, without any fault | p50 / worst in ms | datagrams of a machine for each read |
| --- | --- | --- |
| 0.4.0, three runs | 123-140 / 173-217 | |
| With the SYN probes | 496 / 1,439 | |
| And a silence that ends within 0.5 s raises the parent's threshold by up to 250 ms | 332 / 600 | 1,500-3,000 |
| And a budget of datagram probes | 217 / 505 | 360 |
| And most of that budget reserved for stragglers, two runs between those of 0.4.0 | 175-193 / 414-428 | |

Every response was later than the 40 ms that cap the first probe's delay, so every link was probed repeatedly. The queue also held the SYN probes, so hosts looked silent, and
the bypasses added handshakes. Probes now cost a budget: one for four responses, one each 20 ms, and two for each repaired loss. A plain budget of 8 raised the median at 5% loss on
one machine from 1.3 to 1.5 times that without loss, because needless early probes used it up; with the reserve it is 1.25.

A factor of 1.4 against 0.4.0 remained; see [below](#behind-a-packet-rate-limit). The front end still bypassed 1 to 4 relays in 50 reads. With 1% and 5% loss, reads took 228 / 463 and 340 / 622 ms.

**160,000 nodes.** Without a fault, reads took 0.6-2.8 s, and those of 0.4.0 0.5-2.2 s, against 0.37 s on an earlier cluster. So this run can't decide a target of H + 250 ms. The read during the loss of
a top relay's machine took 2.6 s, and of three machines 2.1 s; with `stragglers=skip`, 1.7 to 3.1 s. A read during the machines' return took 2.9-4.9 s, because it awaits the nodes that are up again while
their links are rebuilt.

## The targets at 16,000 nodes

p50 / p99 in ms. The first run had 32 idle cores and the first version of the SYN probes, with 300 reads for packet loss and 150 for lost hosts. The second had the final code, a loaded machine and 90 reads, so its p99 is the
worst. No read lacked a healthy rank, also with `stragglers=skip` at 5% loss.

| condition | first run | second run |
| --- | --- | --- |
| None | 83 / 100 | 74 / 106 |
| 0.1%, 1% and 5% loss | 86 / 99, 93 / 108, 124 / 248 | 1%: 82 / 116 |
| 5% loss, early | 122 / 182 | 104 / 311 |
| A top relay's host: the worst first read, and the later p99 | 1,254 and 96; early 241 and 186 | |
| 10% of the hosts, likewise | 4,756 (the flapping above) and 101; early 295 and 151 | 1,079 and 94 |
| All faults, early | 114 / 765; worst 1,161 | 181 / 966 |

Early reads stay above 1.2 H for the second until the lost nodes are `suspect`, since each awaits its stragglers' report. The median with all faults has probably risen because the links to lost hosts use up the probes'
budget. The next step is to keep the reserve from links that have had no answer for 200 ms.

Two of about 185 histories with `stragglers=skip`, both of `real_processes`, skipped healthy nodes below a relay that was partly cut off. We infer that the relay reported them as late
before it found them silent. The front end confirms only silence, and an earlier fault report can have given such a node 2 s of lateness. An unacknowledged probe now starts no lateness. The failure is
too rare for the runs since then to prove that cause.

## Behind a packet rate limit

`bench/run network --nodes 2048 --hosts 4 --shift-levels --conditions packet_rate=10` shows the factor of 1.4 on one machine. The packets were counted with nftables, after six reads under the limit.
Each row has three runs of 30 reads on two cores of a loaded machine. The versions ran at the same time, and took turns on the cores.

| version | p50 in ms | worst | datagrams a read | SYN, FIN and RST | TCP data | acknowledgments | MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 184-192 | 243 | 0 | 0-2 | 4,450 | 2,360-2,400 | 1.72 |
| With the budget | 241-253 | 526 | 1,590-1,620 | 240-330 | 4,600-4,730 | 2,550-2,620 | 2.52 |
| With the three changes below | 198-212 | 486 | 260-310 | 180-300 | 4,500-4,900 | 2,400-2,740 | 1.97-2.13 |

The time follows the packet count, and three quarters of the excess were datagrams. Each relay spent its whole budget in each read. A log of each probe's cause showed why.

1. **The first delay ended at 40 ms**, below the usual response time. It now ends at 200 ms. That alone gave 790 datagrams and 215 ms, against 1,930 and 248, in one run.
2. **The time that a probe's answer takes stayed at 2 ms behind a queue of 80 ms.** Only an answer that arrived during its wait gave a sample, and in a queue the response is ahead of it. After a loss, the first
   delay is twice that time. Most relays had recorded a loss although nothing dropped packets, probably because a datagram overtook a segment. Late answers now give samples, which makes such a mistake harmless.
3. **A percentile has no margin**, and a queue delays many responses at once. The first delay now includes the time of a probe's answer. Changes 2 and 3 were measured only together.

**Wrong guess:** that the stragglers' rule sent the rest. A percentile for the stragglers' delay stayed at 2 to 5 ms, and they had a tenth of the probes. It was removed.

The repair is as fast as before. Cells are p50 / worst in ms at 2,000 nodes on 20 hosts and three loaded cores, with 100 reads for the first four and 60 for the others. It was not run at 16,000 nodes or on many machines.

| | no loss | 0.1% | 1% | 5% | 5% again | a top relay's host | 10% of the hosts | all faults, early |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 70 / 88 | 71 / 89 | 72 / 90 | 91 / 545 | 91 / 132 | 64 / 1,008 | 61 / 1,027 | 173 / 750 |
| after | 72 / 86 | 73 / 91 | 73 / 131 | 90 / 415 | 91 / 148 | 66 / 1,057 | 62 / 1,023 | 142 / 717 |

One early read with all faults lacked a healthy rank before the change, and none after it. The cause is [below](#beside-lost-hosts).

**What remained** came mostly from the failure detector; see [below](#a-queue-is-not-a-lost-host).

- SYN probes start after 45 ms of silence and time out after 3 ms, even when `LinkEvidence::queue_delay` has raised the threshold. The next step is to pass that delay to `get_host_silence`.
- The first read after the limit is set took 0.5-2.1 s, before the change 0.5-1.7 s, and with 0.4.0 0.2-0.3 s. We infer that the sudden queue makes all hosts look silent, whose bypasses have no rate limit.
  A parent could limit them while most of its hosts are silent at once.

Without a limit, a read at 2,048 nodes sends as many TCP segments as with 0.4.0, 1% more packets and 6% more bytes, both before the change. So packets hardly explain a slower read on one machine.

## Beside lost hosts

An early read under all faults once lacked a healthy rank. With 3% loss that happens in about one read of seven:
`bench/run network --nodes 2400 --hosts 30 --shift-levels --rounds 12 --samples 60 --conditions loss=3+top_relay_host+lost_hosts+hung_nodes+early`.

A log of the link states explained seven of eight cases. A bypass had lost its SYN. Its host answered the SYN probes, so the link counted as late. But the links to lost hosts
had used up the budget of probes, so no second connection started, and the kernel's own retry takes 1 s. The cells are from four cores of a loaded machine.

| change, by itself | reads of 60 that lack a healthy node | p50 / worst in ms |
| --- | --- | --- |
| None, three runs | 7, 12, 7 | 255-271 / 1,095-1,250 |
| Lateness starts only once the link itself has acknowledged the probe | 9 | 281 / 1,262 |
| Links to silent hosts leave the budget's reserve to the others | 4 | 203 / 1,011 |
| A link that a SYN probe has overtaken is repaired at once, outside the budget | 0 | 168 / 763 |
| **All three**, alternating with the first row | 0, 0, 0 | 137-148 / 803-862 |

The middle rows are single runs, and include the next two changes. The first of them gains nothing by itself, because such a link counts as silent after 500 ms.

- One miss in 60 remained at first, on a new link whose hello was acknowledged. We infer that its four speculative connections were spent within milliseconds. They now start after 0, 30, 120 and 270 ms.
- The slowest first reads had a load delay of 150 ms or more at a hung node's relay, which counts twice. It came from a past pause or partition, and a busy session sends no
  heartbeats that would correct it. One sample now adds at most 25 ms plus an eighth, and the estimate decays within seconds. A limit without the decay left one of 163 ms.

A history also showed a healthy node that became suspect as *late* below a relay that was partly cut off. We infer that a firewall which drops a host's own output leaves no packet in flight, and so no
silence. The front end now dials late nodes after 1 s. The simulator shows that mechanism; the history itself was not reproduced.

## A queue is not a lost host

Under a sudden packet rate limit, each top relay found all 32 children silent after 62 ms, and bypassed them without a rate limit. The steps were tried in this order, with a few short runs each.

| step | outcome |
| --- | --- |
| Limit the bypasses while most children are silent | Rejected on paper. A lost rack looks the same. |
| A host is probed only after another one has answered in time, or after 250 ms | Covers the parent's own queue, but not the peer's. Worst reads of 250-980 ms. |
| One probe stays open for 250 ms, and its round trip delays the other probes for 10 s | The median fell to about 185 ms. But relays were now hedged as late, and the new links of each hedge looked silent after 20 ms. Worst reads of about 1.1 s. |
| No hedge below a relay that has responded again, and none for 250 ms while a link has been silent for 60 ms | Worst reads of 435-535 ms. |
| The latter while any output is unacknowledged, and a needless hedge raises the hedge delay | As in the next table. By reading, the hedge of a paused relay can start up to 30 ms later, and after 250 ms under continuous requests. |

| three alternating runs of 30 reads, ms | p50 | first | worst | datagrams a read |
| --- | --- | --- | --- | --- |
| 0.4.0 | 181-182 | 176-435 | 231-435 | 0 |
| Before | 195-211 | 675-1,780 | 1,114-1,960 | 384-728 |
| After | 189-191 | 253-271 | 253-271 | 64-74 |

No test covers the measurement of the queue, which needs a traffic shaper.

At 16,000 nodes on 100 hosts, the median early read under all faults fell from 228-238 ms (two runs of 45 reads) to 101 (one of 300). The first reads did not clearly gain: the worst took 805 and 830 ms before, and 1,022 after, in
a run from which the host withheld a fifth of the CPU time. With 4,000 daemons on a lost host, the first read took 1,027 ms, and the early one 306.

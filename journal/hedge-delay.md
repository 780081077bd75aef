# The hedge delay

A parent that hears nothing from a relay for the hedge delay also sends the operation to that relay's children.
A read with a hung relay should be complete within 500 ms. A needless hedge costs a TLS handshake and a second
request for each child.

## Measurements

`bench/run hedging --nodes 16000 --samples 15 --faults 3 --up-arguments="--hedge-delay D"`, with the daemons of
commit 9351cb0 on an otherwise idle 32-core AMD EPYC. Three runs of each delay, in alternating order. Every read
was complete and correct. Ranges are over the runs, and times are in ms.

| hedge delay | 50 | 100 | 250 | 400 |
| --- | --- | --- | --- | --- |
| progress interval | 20 | 40 | 100 | 100 |
| healthy: read p50 | 68-70 | 61-63 | 61-63 | 59-62 |
| healthy: worst read | 166 | 66 | 72 | 68 |
| healthy: hedges by the front end | 21-27 | 0 | 0 | 0 |
| healthy: new connections | 699-2,716 | 0 | 0 | 0 |
| every core busy: read p50 | 361-619 | 119-131 | 116-121 | 116-120 |
| every core busy: worst read of each run | 1,663-2,803 | 205-232 | 135-171 | 138-159 |
| every core busy: hedges by the front end | 1,913-2,301 | 2-4 | 0 | 0 |
| every core busy: new connections | 30,504-34,665 | 192-627 | 0 | 0 |
| paused upper relay: read p50 | 74-149 | 121-124 | 273-275 | 428-431 |
| paused lower relay: read p50 | 86-146 | 133-152 | 273-282 | 425-427 |
| paused relay: worst read | 220 | 157 | 287 | 436 |

Counts cover 15 reads and 15 writes. Relays do not report their hedges, so the machine's count of new TCP
connections stands in for them. It misses a hedge that reuses the links of an earlier one.

## What failed

At 50 ms, below the latency of a healthy read, hedges are a positive feedback loop: their handshakes take CPU
time, which delays more relays. With busy cores the daemons opened twice as many connections as the tree has
links, and reads took three to five times as long. Nothing limits the rate of hedges, so the delay needs a margin
above the scheduling delays of a loaded machine.

100 ms halves the latency with a paused relay and is free on an idle machine. With busy cores it hedges in every
run, and the worst read is 48-86 ms slower.

## Choice

250 ms stays as the upper bound: it is the smallest delay measured that never hedged needlessly, and its worst read leaves 213 ms of
the target. Busy cores are the normal state of a cluster that runs a job, whereas a hung relay is rare and delays
only the operations that start before its parent marks it as slow.

`--hedge-delay` also sets the progress interval, to two fifths of the delay and at most 100 ms, so no value of the
option makes a relay that waits for a slow node look silent.

## A measured delay

A relay now sends an empty reply every 50 ms, and its parent keeps the peak by which replies were later than that. The peak
loses an eighth with each operation. The delay is 50 ms plus twice the peak, between 100 and 250 ms. A new link whose host has
not answered is bypassed after the peak alone, at least 25 ms, so the levels of a lost machine are probed almost together.

At 160,000 nodes on 32 machines, the read during which a machine with a top relay was cut off took 3,728 ms before, and
1,434, 1,497 and 1,756 ms on three clusters after. A healthy read took 239, 217 and 322 ms there. No healthy node was missing. One second
of that is the probe timeout, which a pause of under a second must not reach.

Without a fault, the front end made 0 or 1 hedges in runs of about 30 reads. One earlier run made 953 around a single read of
0.9 s, and another grew to 941 MiB with 233 hedges. Both causes are inferred: hedges around silent hosts had no rate limit even when
no peer answered at all, and the front end had no bound on links for relays that were only late. Both limits now exist.

## The probes of a lost machine

Each level of a lost machine began its second of probing only when the bypass reached it. At 160,000 nodes, three machines with
a top relay were cut off in turn, with one launch for each design. No other machine's node was absent.

| design | the read during the cut, ms |
| --- | --- |
| A full second for each level | 1,547, 2,076, 2,052 |
| 0.6 s for every new link to a silent host ([patch](alternatives/short-probe-for-new-links.patch)) | 1,405, 2,886, 1,815 |
| **The silence of a relay counts, up to 0.5 s, for its children on the same host** | 1,819, 1,283, 1,265; 1,452 on other machines |

The second design would also give up a host that pauses for less than a second. A relay that had answered a probe got no other for 1 s.
With 250 ms, four more cuts took 1,185, 1,230, 1,562 and 1,960 ms, so the target of 1,500 is met only in about half of the cuts. We did not
find the cause of the slow ones. If some nodes of the machine answered before the cut, the next read waits about 1.2 s for those.

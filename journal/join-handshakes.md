# Starting 16,500 daemons

## Problem

The first launch of 16,000 simulated nodes took 44 s to its first answer, on a machine that was busy with other
work. CPU times at 2,048 nodes showed two serial steps that would each use much of the 10 s target even on an idle
one: 0.43 ms a daemon on the front end's event loop, mostly the TLS handshake of the join, and 0.28 ms a daemon for
`fork` in one process.

## Changes

At 2,048 nodes, three alternating runs each. Each row adds one change to the row above.

| change | front end's loop | one forking process | launch to first answer |
| --- | --- | --- | --- |
| None | 853-906 ms | 565-601 ms | 1.1, 1.6, 1.8 s |
| One handshake before the first `fork` | 868-958 ms | 581-702 ms | 1.3, 1.7, 1.7 s |
| Four threads accept and authenticate | 267-295 ms | 438-556 ms | 0.7, 1.1, 1.2 s |
| Eight processes fork, each a batch of nodes | 241-256 ms | 68-125 ms | 0.5, 0.7, 0.8 s |

The early handshake was expected to save time, because OpenSSL builds its algorithm tables in the first one. It
saves none that shows, but 25 page faults and 50 KB in each daemon, so it stayed.

Only the front end has accept threads. They also keep peers without the key off its event loop. Batches have 1,024
nodes, and each keeps at most 64 daemons between `fork` and their handshake, which stays below the listen backlog.

At 16,000 nodes three consecutive launches then took 7.3, 4.9 and 6.1 s, and two earlier ones, with compilers on
most cores, 10.6 and 14.3 s.

## Ports

Three ports a daemon (listener, link, join in `TIME_WAIT`) exceed the 28,000 ephemeral ports of one address. So
simulated daemons listen on 250 loopback addresses, and connect from their own with `IP_BIND_ADDRESS_NO_PORT`.
One address was never tried.

## 160,000 daemons: joins through relays

On 32 machines of 8 cores, launch to first answer took 38 s and the front end grew to 784 MiB. At 4,096 nodes it used 0.62 ms a
daemon for handshakes and 0.25 ms on its event loop, and the latter alone is 41 s at that size.

A daemon now joins through a relay that its launcher names. Relays pass joins up in batches of 2 ms and keep no state, because
each join carries its return path. The roster file became a log, so a batch is saved before its reply at the cost of one append.
Plans reuse unchanged subtrees, and routes travel as differences. At 4,096 nodes the handshakes fell from 2,580 to 83 ms, and the loop
from 1,044 to 531 ms, with 3.5 times as many plans. The gain of the differences alone was not measured.

The limit then moved to the machines, which each fork 5,153 daemons. Seconds for one machine, on six machines in rotation:

| design | first launch after boot | later launches | memory |
| --- | --- | --- | --- |
| Batches of 1,024 nodes after all relays | 9.4, 12.3 | 6.6-8.4 | 3.1 GiB |
| **Batches of 256 with their relays; the parser's buffers outside the heap** | 5.5, 6.8 | 4.0-4.7 | 2.5 GiB |
| The same, and the parent keeps the link of the join | 5.6, 5.8 | 3.5-4.2 | 2.4 GiB |

The last saves a handshake and a third of the user time, but the kernel's forks and page faults dominate. It was not adopted at first,
because a host that accepts no connections would then look healthy until its relay fails.

The whole launch takes 11.9 s on freshly booted machines (one run), with a peak of 179 MiB. That misses the target of 10 s: the
slowest machine forks for 7.6 s, and the 39 MB workload is parsed twice before that. The first read takes 526 ms, against
221 ms for the next. A node takes 5 or 6 page faults in its first read, and a relay about 40; no remedy was built.

### What failed

- **A short fallback.** A daemon first joined directly after 1.75 s without a reply. In one launch 26 of 32 machines took 15 s
  instead of 6, and the front end grew to 531 MiB before any read. The likely cause is that direct joins delay its other
  replies, so more daemons fall back. With 15 s, and at once only if the relay refuses or its host is silent, three launches peaked at 179-181 MiB.
- **A wrong guess.** Launches of 25-33 s were blamed on routes that delay the replies to joins. In fact each machine first
  generated the benchmark's workload, in 13 to 37 s, and the clock started when the front end's machine had finished.

## The last two seconds

Seconds for one machine's daemons, the parse of the workload included. The 32 machines rotated through the designs in three later launches.

| design | mean | slowest |
| --- | --- | --- |
| The parent connects to each node | 5.0 | 6.3 |
| **A parent on the same host keeps the link of the join** | 4.5 | 5.8 |
| The same, with the program's code on huge pages ([patch](alternatives/code-on-huge-pages.patch)) | 4.2 | 5.6 |

Keeping the link only within a host removes the objection above, since no firewall was ever tested there. Huge pages help only
a simulation, and hide its symbols from profilers.

With the link kept, a launch on freshly booted machines took 11.1 s. `tgfs up --front-end-only` now validates the workload after
the front end listens, and a large file is read into one buffer: together 9.6 s, on other machines. Later launches took 7.3 to 7.9 s
before and after those two changes.

Under srun, the launcher sends every agent the addresses of the first 32 relays that are ready; all 516 would be 165 MB through
srun at 16,000 hosts. Each host still fetches the key from the front end. That launch was run only on six hosts.

## Lost joins

One of four launches of 32,768 nodes on 32 machines took 15 s instead of 3.5: 260 nodes of five machines joined 12 s after the others, by the fallback. Relays keep
nothing about a join, and the first plans move them. So a batch is lost if a link above a relay closes while it is in transit. The log had no entry for that; we inferred
it from the late nodes, which were runs of neighbors below different relays.

A daemon now repeats its join through the same relay at each attempt from 1.75 s on. That costs no handshake, unlike the short fallback above, and the front end
already accepted duplicates. Only the first join offers its link to the relay, which would otherwise close it as unused 11 s later. Having each relay keep and resend its
batches would be exact, but needs state for each join at each level.

**The first version (0b9abb1c) made reads at 160,000 nodes four times as slow,** and passed every test. It repeated after 0.25 s, and the roster took two repeats for
the joins of a daemon that is cut off from its relay. So 26,000 nodes left their relays for good, 5,459 of them for the front end, while the status was `healthy`. Only a join after the
admission counts now.

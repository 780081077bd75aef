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

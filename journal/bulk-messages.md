# Bulk messages

## Problem

One client read 16 MiB over a link of 10 Mbit/s with a round trip of 300 ms, and another client's `resume` timed out behind it
(`distant_large_read_fails_other_clients_resume.sh`). A link was one queue, with megabytes of it in the kernel.

## Design

Large writes, fetched contents and very large replies form a second byte stream, which travels in chunks of one TLS record between the
other frames. `TCP_NOTSENT_LOWAT` keeps 64 KiB in the kernel, so that is what a message waits for, besides the network's own queue. A link
sends two chunks in each turn of the event loop, so a relay that forwards a write to 32 children keeps answering.

A second connection for each link was not built. It doubles the handshakes and descriptors, and gives the failure detector two
states for one peer.

**Order.** A message can overtake a bulk message, but not the reverse. Promise 4 never depended on a link's order: a daemon runs a request
only while the newest session state lists its operation. Routes did, since each is encoded against the previous one on the link. So a
request that carries a new route is never bulk, and a relay keeps a link's last four routes for the requests that a new one has overtaken.
After more it closes the link, and the parent repeats the request. The deterministic simulator lets messages overtake bulk messages.

## Cost

Two alternating runs of three operations each, on 4 cores of a loaded machine, at 64 nodes with a fan-out of 8, in seconds:

| | before | after |
| --- | --- | --- |
| `tgfs read` of 40 MB from one node | 0.31-0.46 | 0.37-0.53 |
| `tgfs cp` of 2 MiB to all | 0.22-0.29 | 0.23-0.38 |

**What failed.** The first version made `large_read_fails_other_reads.sh` fail. The kernel's buffer had held half of the fetch window
outside the memory budget. In the link's queue the window counted in full, and took the 8 MiB that a large read leaves to other reads. The
first 4 MiB of a daemon's queued bulk messages therefore do not count.

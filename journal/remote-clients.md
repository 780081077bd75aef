# Remote clients: a tunnel and a gateway

Only the session's user, on the front end's host, could use a session.

## Where a dropped connection is repaired

| option | outcome |
| --- | --- |
| ssh pipes the client protocol to the socket, and `Channel` reconnects | Not built. The front end closes a connection's groups at its end, and restores only those of a predecessor. It would need a second kind of restore, and each write in flight would still be `unknown`. |
| The front end listens for remote clients | Not built. Guests' bytes and handshakes would reach the process that every client depends on, and the library would need OpenSSL. |
| A process at each end resumes the byte stream | Chosen. `Channel` and the front end did not change. |

The *tunnel* is a child of the client, which passes it one end of a socket pair for each connection. So the mount, the threads of `watch` and the
cleanup process of `--stop` share one login. The *gateway* runs beside the front end, outlives ssh, and holds the connections to the front end.
Each stream has offsets and a window, and a new link repeats what has no acknowledgment. A stream never moves to another gateway: the
tunnel takes a new ID there, the gateway resets the stream, and `Channel` restores its files as after any replacement.

After 1.5 s of silence the tunnel dials again, but keeps the old link until the new one has responded. A slow link therefore costs a login, and no data.
After a kill of ssh, a read on an open descriptor took 0.15-0.16 s (three runs, in namespaces of one loaded host). After the loss of the front end's host it took 4.95-4.97 s, as
long as for a client that was connected to the standby already. That was the takeover after a cut of only the host's input, which
[standby.md](standby.md) has fixed. With two nodes, three runs each, a cut in both directions then took 2.44-2.55 s and one of the input 2.58-2.92.
The tunnel checked the silence only at its heartbeats. With an exact timer, they take 2.13-2.17 and 2.37-2.57 s, with a login of 0.15 s.

## Deadlines

The front end estimated a foreign clock from its fastest request. After an outage, a connection's first request is as late as the
others, so a `stop` that the client had given up could run a minute later. The estimate also never rose, so drift would have refused every call
after some hours.

The client's side now converts. Each heartbeat of the gateway gives a lower bound of its clock, which decays by 1/1000 for drift. A call's
deadline on the front end thus precedes the client's by the return trip, and no delay of a request extends it.

A client used to await a response that was still arriving, so a slow link made a call late without a bound. Now only a client on the front end's
host does, where the rest is a copy. Reserving a part of the timeout for the transfer would label slow members absent on fast links too.

A remote client sends its own process session with each open, because the front end sees only the gateway's. So `results/last` and the turns in
the queues work as for a local one.

## Slow links

`bench/remote/slow_link.py` stands in for ssh, without the round trips of its login. The job has 512,000 scattered ranks on 64 nodes, and the
output has 3.5 MB. Chunks are compressed with zstd at level 1.

| command | round trips, first version | now | ms at 200 ms and no limit, first version | now | ms at 100 ms and 20 Mbit/s, now |
| --- | --- | --- | --- | --- | --- |
| `tgfs stacks` | 8 | 6 | 2,089-2,130 | 1,510-1,531 | 1,360-1,442 |
| `tgfs stacks JOB` | 6 | 5 | 1,644-1,689 | 1,310-1,320 | 1,278-1,284 |
| `tgfs read` of the stacks | 9 | 2 | 2,192-2,404 | 656-786 | 877-1,016 |

Each cell has three runs on a loaded host, and the versions did not alternate: without a delay, the commands took 324-647 ms in the first series and 157-370 ms
in the second. The round trips are the dependable figure. The survey now comes with the open, which saves `stacks` two. A library's small read of generated
content fetches 8 MiB, as the mount's does, which saves `read` seven.

## Left

- The first read could follow the open without waiting for its response, which would save `tgfs stacks` two more round trips.

# The mount as a client, and one deadline a call

The front end served FUSE on its own event loop, so a pause blocked every caller without a bound
(`mount_with_paused_front_end`). The library had five timers, and read `/proc` to guess whether the front end was
stopped. Each fix of a late call had added a state: canceled requests, deferred closes, deferred removals.

## Where to cut

| option | outcome |
| --- | --- |
| Each client runs `FileSystem` over a remote `GroupService` | Not built. Named groups and `results/` are shared, so they need a home anyway, and a later credential for one job must be checked on paths, which that interface no longer has. |
| A third process holds `FileSystem`, the socket and the mount | Not built. It is the next single point of failure. |
| `FileSystem` stays in the front end; the mount uses the library's protocol | Chosen. `Channel` and `RemoteFile` are one state machine for both. |

What had to move into the client is what must work without a response: the timer, and the report of a write. The front
end renders an all-`unknown` report at each open for writing, so the client needs no renderer. Each write's response
carries its report, which also saves the two round trips that read it.

## The deadline

A request has its start time and timeout. The front end deducts the wait, and does not start a call whose client has given
up, so no cancellation is needed. Equal boot IDs and time namespaces show a shared clock. Otherwise the fastest request so far
gives the offset.

The client gives up 250 ms after the deadline. With no tolerance, a timeout of 200 ms leaves the front end 40 ms, and
each longer scheduling delay would turn a partial result into an error. The cases allow 500 ms. I did not measure other values.

A commit or a write of several parts has no single timeout by its contract. The front end sends a progress frame for those
calls at half of the timeout, and each restarts the client's timer.

## A race that the split creates

The kernel sends RELEASE after `close` has returned. One event loop used to see it before any later request of a library.
With two processes it can come later, and `printf jobs/x/@all > select; tgfs read ...` would race. I found that by reading,
not by a failure. The front end knows which files have unfinished input, so a request that one of them may affect first passes a
barrier through that mount.

## Large results

Open plus read of 512,000 scattered ranks (3.6 MB) on 64 nodes, on 4 cores of a machine with a load of 40 to 130. The versions
take turns at each read. Cells are the medians of three runs, in ms. "One process" is d9bb993b, so it also lacks the
other changes up to c8a77cd9.

| way to the mount | one reader | in one process, same runs | 16 readers | in one process, same runs |
| --- | --- | --- | --- | --- |
| The socket | 35.1, 35.6, 35.6 | 32.7, 33.8, 33.3 | 97, 96, 89 | 65, 66, 65 |
| A new sealed memfd for each result | 39.6, 45.7, 43.0 | 33.6, 39.1, 37.1 | 162, 167, 165 | 68, 65, 61 |
| Reused slots of one memfd | 34.0, 34.1, 34.4 | 32.7, 33.8, 33.3 | 86, 95, 78 | 57, 54, 53 |
| The same, and readers of one result share its slot (chosen) | | | 63, 66, 63 | 65, 66, 65 |

I expected the new memfd to win, since it saves a copy and renders on several cores. It raised the front end's CPU time
from 7 to 17 ms a read; I did not profile it, and suspect the new pages and the inode's lock
(`alternatives/memfd-for-each-result.patch`, on c8a77cd9). With shared slots, 16 readers cost the front end 9-14 ms instead of 50.

Not built: the front end could write its replies to `/dev/fuse` itself. That has no extra copy at all, but a stopped front
end would keep a dead mount's connection open, and a result would not outlast a crash.

The two further hops cost a read of 59 KB 0.3 ms (0.86-0.98 against 1.16-1.29), and one of 351 KB at 1,024 nodes 1.0-1.5 ms of 29.

## Lookups before the `timeout`

The kernel sends one component at a time. Where the layout does not imply a directory, as for `groups/NAME` or in a view or an export,
a lookup before the selector had the default timeout: 5 s without a front end.

| option | outcome |
| --- | --- |
| Answer every slow lookup as a directory. | Rejected on paper. At the last component, the kernel then fails `mkdir` with `EEXIST` and a write with `EISDIR`, without a further request. |
| Repeat the last answer for the path. | Rejected on paper. It has the same errors after another client's `rmdir`, and no answer for a new path. |
| After 10 ms, read the caller's path from its system call. If it continues to a `timeout`, answer as a directory. | [Built](alternatives/lookups-by-the-callers-path.patch) in f692ab60, and it worked. Removed, because tgfs must not read a caller's memory or system call: the result depended on permission to trace it. |
| **Predict `views/NAME`, which is always a directory.** | It covers only views of jobs. |

The others remain a known issue. The kernel also serializes the first lookups in one directory, so one without a `timeout` can delay another.

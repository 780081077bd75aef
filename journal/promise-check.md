# An independent check of the promises

The [history checker](history-checker.md) was written with the code, and shares its assumptions. This check was made by a tester (a model)
who wrote none of the product, with a separate recorder and checker that use only the manual. They are not in the repository.

## Method

Hosts are network namespaces on a bridge. Two have a supervised front end and its standby, each with a mount. Clients on both hosts, and
through `ssh://` with a mock of ssh, use the mount, Python and the command line, with timeouts from 2 ms to 12 s. Each call is recorded with its
times and result. An observer reads the exported files and the ranks' states without tgfs, and each real rank logs its real-time signals.

| target | faults, several at once, for 50 ms to 11 s |
| --- | --- |
| Network | 0.5-5% loss throughout, and bursts of 2-5%. Cuts of a host in one or both directions, or of a pair. Resets. |
| Relays, node servers | SIGKILL, SIGTERM, pause, replacement of a paused one, late join. A whole host is paused, killed, or lost without a reset. |
| Front end, standby | Crash, pause, and loss, pause or cut of the host, which can keep some nodes and then returns. Without a supervisor: restart with the same, an old or no directory. |
| Others | A remote connection drops or stalls. A real rank exits and is replaced. PIDs run out. |

The checker has about 90 rules. It rejected each of 47 forgeries of a record, such as a repeated, lost or swapped write, a sum that is off by one, a
dropped member, a repeated event and a false `ENOENT`.

| cluster | runs of 50 to 140 s | calls | faults |
| --- | --- | --- | --- |
| 72 or 96 real ranks on 12 or 16 nodes | 8 | 107,935 | 449 |
| 24 to 2,000 simulated nodes | 12 | 87,211 | 566 |
| 16,000 simulated nodes, 512,000 ranks | 5 | 17,483 | 172 |

The runs were on commits from bfa5512c to 56e91a17, on one machine that other work kept saturated. The calls include those that failed.

## The promises

| promise | evidence in the record | result |
| --- | --- | --- |
| 1. Each member is accounted for once. | The sets partition the selection; classes, sums, extremes and a plug-in's sum match exactly the `ok` members. | Held for members; **finding 7** for a new node |
| 2. A write applies at most once, and `ok` and `failed` are true. | Unique marks, counted steps, counted real signals, and lines on the disk | Held |
| 3. The open fixes the membership. | Descriptors and named groups keep it; an exited or restarted member is never `ok`. | Held |
| 4. Writes apply in order, also across clients and two live front ends. | Histories and files against the calls' intervals | Held |
| 5. A call returns by its deadline, labeled partial. | Durations, less measured waits for a CPU, and 250 ms more after a fault of the front end | **Finding 4** |
| Reads are fresh, and stacks right. | Step counts between the bounds of the writes; a known stack for each rank | Held |
| `ENOENT` and complete listings need every node. | Jobs, exports and twelve forms of paths with known contents | **Finding 7**, and the groups of findings 3 and 6 |
| A healthy member is `ok` within 4 s, whatever the relays do. | Each absence needs a fault of its node, or of a front end | Held |
| A `stop` or `resume` lasts, and a lease holds and ends. | `/proc` and `status`, also after `tgfs stacks --stop` and `tgfs down` | Held |
| Replacements are atomic, and confirmed appends stay. | Whole lines on the disk, after `tgfs cp`, libraries and the mount | Held |
| `events`, `follow/` and `tail -f` return each item once. | Alternating events and numbered lines, with rotation | Held |
| Open files and named groups survive a replacement or takeover. | Their later calls | **Findings 1 to 3**, and 6 |
| Daemons recover, and the old front end becomes the standby. Groups are released. | `tgfs status` at the end | Held; finding 5 |
| Relays merge, a daemon stays below 256 MiB, and `tgfs down` ends all. | Received bytes, peak memory, remaining processes | Held |

Not checked: launchers, credentials and the rest of the security model, breakpoints, name changes and full disks, hung file systems, limits and
budgets, rank identity, symbols, Python frames, variables, the diagnosis, the effects of a read on system calls, packages and upgrades.
Nor were these [guarantees](../docs/guarantees.md#further-guarantees): slow links, two sessions on one process, a failed `tgfs up`, a replayed open of a closed group,
equal results for different trees, the round trip of printed sets, escaping, and faulty plug-ins.

## Findings

No write was repeated, lost or reordered, and no member's data was wrong. One listing was wrongly `complete` (7).

| | finding | outcome |
| --- | --- | --- |
| 1 | A crash of the standby's process cost its host's clients all open files, although the primary was healthy. | Fixed in 98ec7f6d, except for writable exported files |
| 2 | At a takeover, the old front end closed the forwarded clients' groups on the nodes that it still reached. After a cut of 1 s, half of the healthy nodes were `ESTALE` for those descriptors. | The same fix. A repetition with each seed showed neither. |
| 3 | A primary that is started again before the takeover has no journal, and the standby adopts that. All named groups and open files are lost. | Fixed in 26f80546, except while the standby is unreachable, which is a known issue |
| 4 | On the mount, the lookups of `views/NAME`, a view's file and `groups/NAME` precede the selector with its `timeout`. Opens were up to 5 s late without a front end, and up to 0.9 s with a healthy one at 16,000 nodes. | Fixed for `views/NAME`, and thus for views of jobs. 9dcc86a7 [removed the general fix](mount-process.md), so named groups and exports, also in a view, are a known issue. |
| 5 | A handle whose open or close is lost with its front end stays for an hour: 2 to 66 after a run. One also stayed after dropped remote connections alone. | e5776e2c releases those of a client that reconnects. Others still stay, which costs only memory and descriptors. |
| 6 | Groups that are made while the standby is cut off, or until its link has recovered (8), are lost in a takeover that follows before it has caught up. | By design, but the manual says "with the same state". |
| 7 | At 16,000 nodes, a cut-off front end admitted a node 47 ms after the takeover. The successor learned of it 8.4 s later, at its next join. Until then, no result named the node, and a listing without its ranks was `complete`. A join waits at most 1 s for the standby. | A known issue. It breaks "a node is named from its admission on". |
| 8 | After a cut of 5.2 s between primary and standby, the standby's clients timed out for another 9.3 s, probably in TCP's backoff. | A known issue |

**The [false `ENOENT` of a view](one-path-for-membership.md#the-false-enoent-of-a-view) did not recur** in 3,701 opens of views on the mount at 16,000 nodes, or in 15,455 on
smaller clusters. Three guesses were wrong: exhausted PIDs and a front end with an empty roster give `EHOSTUNREACH`, and evicting the mount's
names during slow lookups had no effect, on 0.4.0 either. The only such errors, 275 in one run, came while the mount itself was being replaced, when its mount point is an empty
directory. The original record is gone, so this cannot be shown to be its cause.

## The final runs

After the last fix, d4754f65 had one run of each kind, both at once, with new seeds and 1% packet loss throughout.

| cluster | seed | load | calls | faults | takeovers | rules that held |
| --- | --- | --- | --- | --- | --- | --- |
| 96 real ranks on 16 nodes | 80432 | 100 s | 23,548 | 62 | 3 | 89 |
| 16,000 simulated nodes, 512,000 ranks | 80431 | 130 s | 2,800 | 32 | 3 | 80 |

There was no new finding, no wrong result, and no repeated, lost or reordered write. The largest daemon had 97 MiB.

| finding | in the final runs |
| --- | --- |
| 3 | A primary was started again before the takeover three times, and no group or file was found lost. |
| 4 | **Promise 5 still fails here.** Eight opens on the mount were late by 0.6 to 4.8 s: three of a named group, and five of a view of an export. |
| 5 | 45 and 15 groups stayed, which is within the earlier range, so these runs show no gain from e5776e2c. The likely cause, not confirmed, is clients that exit before they call the successor. |
| 6, 7 | Not seen, but not fixed either. |

Another 386 calls were late by no more than a measured wait for a CPU, and 64 by less than 270 ms. At 16,000 nodes, 12 of 61 calls during an old fault and 4 of 82 during
one new fault exceeded the checker's own latency limits, which no document promises. The earlier runs of that size had such calls too.

Two other checks ran on the same commit. The installed tarball, wheel and Debian package each read a job of 256 nodes, diagnosed a hung MPI job, loaded 20 reports
of three earlier releases and matched their output in 30 commands. Of the [32 healthy programs](known-bugs-audit.md#a-blind-test-of-the-verdicts), with and without perf events, none was
`hung`, and 30 had a right verdict. A loop of `splice` was `stalled`, and a shell with `xargs` was an ambiguous rank; both are known issues.

## Where the manual promises less

| Earlier promise | 0.5.0 |
| --- | --- |
| The requirements: a partial result by the deadline | While the front end is away, a call fails with `ETIMEDOUT` 250 ms after it. Under overload, an open can fail with `EBUSY`. Finding 4. |
| The requirements: order at each member | Across a restart of a node server, only with the same user and PID namespaces. |
| 0.3.0: a hung node server costs the first operation at most 3 s. | 4/5 of the `timeout`, at most 10 s. In return, a busy node is no longer given up. |
| 0.3.0: eight cases in which a healthy member is absent | Eleven |
| 0.3.0: an open of one rank asks every node. | It asks the rank's node, and awaits a shared check for second claims, which Intel MPI, Flux and PALS skip. |
| 0.3.0: `O_TRUNC` on the mount acts at the open, and a group takes any write. | It acts at the commit. Other writable opens of a group give `ESPIPE`, and reports are only in `results/`. |
| 0.3.0: an export has no `mkdir`, `rename`, `unlink` or `chmod`. | A writable one allows them. |
| 0.3.0: a client's death releases its groups. | After a replacement that can take an hour, and after a lost route 10 minutes. |

## The checker's own errors

Each looked like a violation at first. Stopped ranks died of SIGHUP, because the shell job that had started them ended. A node that answers with a reset is `down`
until it joins again, so it has 15 s, not 3. A replaced simulated node server keeps its own processes and can still confirm a write. A member of a named group is
`ESTALE` if its node missed that file's open. Signals that are pending at a rank's exit are never counted. Under packet loss,
`tgfs down` once exited with status 3 for a relay that had not responded within its second, and that then ended.

## Review of changed tests

e2b30833 had replaced a test of 20 short silences with one of two; bcbf9405 restores that. It also excused a node whose reply a pause holds, which
055a916b limits to the deadline and the manual states. 857d7214's excuse of `ESTALE` now has a test. The other changes since 589f3966 that were reviewed are as strict as before,
or follow a changed contract.

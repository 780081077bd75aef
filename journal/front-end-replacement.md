# Replacing a front end

After a crash, open groups were gone, and nothing worked until a person ran `tgfs up`.

## Where each piece of state lives

| state | place | why |
| --- | --- | --- |
| Members (pinned processes and files, staged bytes) | The nodes, as before | They keep them for every front end of one *lineage*. |
| The table of members, and what the open missed | A checkpoint in the client | The nodes cannot rebuild it: a node that is dead at the restart must still be named. |
| A descriptor's sequence numbers and flags | The client, from each response | A change without a response leaves them unknown, so a real file then refuses writes. |
| Open handles, lease owners, named groups, `results/` | A journal in two memfds of the supervisor | No client owns them, and no call waits for a disk. |

The epoch that fenced front ends already keeps the order: a node drops a lost write once it has seen the successor.

My first version had no record of handles. The successor told the nodes to keep every older group for an hour, since an
idle library client restores its files only at its next call. The simulator's rule that closed groups are released showed
the flaw before it ran: opens share groups, so a successor could not release even those that were restored and closed. With one
record a handle, only the groups of a client that dies before its next call wait for the hour. So did a handle whose open response or close
was lost with the front end: 6 to 66 after a run of the history checker. The record now has the client's key, and a successor closes
the client's other handles after the last restore that its first request announces. A guest has no key, so its handles still wait.

A `NodeId` in a checkpoint is only valid with the same roster. The journal therefore has the roster's ID and size, and a
successor with a smaller or other roster starts a new lineage. A successor with a lost roster does not start at all: in a first
version it did, and `tgfs down` then took the hosts for ones that had never joined, and left ranks stopped with status 0
(`down_with_truncated_roster`).

## The supervisor

It keeps the listening socket. A client therefore needs no retry timer: a connection waits in the backlog during a replacement,
and a refusal means that the session has ended.

A front end hangs if its event loop has missed eight heartbeats of 250 ms, and it was neither runnable nor used CPU time. A busy one
gets a minute, because its successor would get the same work. The supervisor counts its own samples instead of reading a clock, so a
frozen cgroup loses no front end.

From the signal to the end of a complete read on an open descriptor, at 2,000 nodes on 4 loaded cores (5 samples, p50 / worst in
ms): healthy 68 / 70, killed 111 / 122, stopped 2,352 / 2,364.

## What the history checker found

Its first three runs of 50 s, with about 25 replacements each, had 7 violations of two kinds, both errors and no wrong result. A
call was repeated at most twice, so that a request which crashes the front end ends; three kills in a row then failed innocent
reads. The limit is now ten losses. And the mount's second request of an open of `ctl`, which has no effect, counted as a lost
write. That request is gone.

## The outcomes of a write in flight

They were `unknown` for every member, because a node drops its ledger with the epoch.

| option | outcome |
| --- | --- |
| The journal records each write before it is sent. | Rejected on paper: a standby's copy would have to be awaited. |
| The client resends the write with an ID, and the nodes remove duplicates. | Rejected: a `stop` would land seconds late on the nodes that it had missed. |
| **The client resends it as a recovery, which the nodes only answer.** | Chosen. The report, `results/` and the descriptor's state take their usual path. |

A node keeps the last 16 tagged writes of each open group. One that it lacks has `failed`, since the recovery has fenced the old epoch, unless a
record newer than the descriptor's previous report was dropped. A write of several operations has no tag: its successor could split it differently.

[standby.md](standby.md) continues with the loss of the host.

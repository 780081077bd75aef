# What `tgfs tail -f` can know about a log

## Problem

45240b1 guessed three things. It took a sibling with a name such as `log.1` and a later time for a missed file, so a removed one
went unnoticed. It searched `/proc` for a writer of an unfinished line, so it split the lines of other users and hosts. And it released an idle
rotated file without a word. Each guess is now a proof by the kernel, or else a named gap.

| question | options | chosen |
| --- | --- | --- |
| Did another file have the name? | Names and times of siblings miss a removed file. Opening the file at an inotify event races with its removal, and needs a thread. | Each poll counts the name's arrivals in the inotify queue. A new file without exactly one arrival is a gap, which also covers shared file systems, a replaced directory and a lack of instances. The kernel merges equal consecutive events, so the watch includes departures. |
| Can this line still be finished? | Always waiting for the release delays a crashed writer's last words by 10 minutes. | A read lease, which the kernel grants only without writers, and which is dropped at once. A writer that opens the rotated file in that instant waits for that, or gets `EAGAIN` with `O_NONBLOCK`. Without a lease, the line waits for the release. |
| When is a rotated file released? | Never would hold the space of removed logs. | When idle, unless the lease finds a writer. It is a gap unless the lease finds none. |

The cost is a diagnostic at each rotation on a shared file system, and one of the user's inotify instances (128 by default) for each followed file.

## A paused front end

The client already had each node's position, but a position cannot reopen a removed file: only the node's descriptor has it. The loss came
from the new group that `tail` opened, because the library refused a file after a write that timed out. Handing the descriptors
over to the new group would need a registry on the node, and would work only while the old group exists. Writes to `follow/` are idempotent, so the library now
leaves that file usable, and `tail` keeps its group. It reopens only restarted nodes, so `gap=restart` names the true cause.

## What no design removes

A line that is appended and truncated away leaves the same size, content and inotify events as no line. With `write`, `ftruncate` and `write` from one process,
GNU tail 9.1 `-F` lost it without a message in 20 of 20 runs with inotify, and in 20 of 20 with polling.

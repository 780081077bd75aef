# Stops that end by themselves

## Problem

`tgfs stacks --stop` relied on one `resume`. A node server that was paused for 4 s missed it, and its ranks stayed
stopped after it recovered. `tgfs down` exited with status 0 and left ranks stopped in two cases: after both daemons
were killed and `tgfs up` started new ones, and after a killed node was removed.

## The lease

| option | outcome |
| --- | --- |
| Repeat `resume` until every node confirms | The tool can't exit while a node is away. |
| End the stop when its group closes | A node that is cut off learns of that only at the orphan timeout, 10 minutes. |
| One lease as long as the whole snapshot | With a timeout for each of 10,000 samples, that is hours. |
| A short lease, renewed by sending `stop` again | It would stop ranks that the user has resumed, and hide a gap. |
| `stop_for 10s`, and `renew 10s` every 2 s | Chosen. `renew` fails if the process runs again, so a gap makes the result partial. |

The cleanup process renews, because the tool itself blocks in reads for up to `--timeout`.

A timer in the node server does not cover its death, and a watchdog process can be killed with it. Instead, the server
holds both ends of a pipe whose owner (`F_SETOWN`) is the stopped process and whose signal (`F_SETSIG`) is `SIGCONT`.
When the kernel closes either end, it resumes the process. That costs two descriptors for each lease.

## `down`

The record of stopped processes was named by the front end's address and the node's name. A new front end has a new port,
so the record was lost, and only a node server read it. It is now named by the session's tag, and `down` and its
agents read it after they have ended the daemons.

A missing record proves nothing: an ssh login may have another `/tmp` or PID namespace than the node server had. So a
node that did not confirm still gives status 3, and `tgfs remove` now records the nodes that it takes off the roster.
The cost is status 3 after the removal of a dead node that had stopped nothing.

## Queues

Reads and writes of a process shared one queue, so a stack read on a hung file system blocked `resume`. The front end
already runs a group's operations one at a time, so the node's queue matters only for calls past their deadline. The
result of such a read is discarded, and nothing needs to be ordered after it. Each file now has its own queue. Writes to
`ctl` still run in order.

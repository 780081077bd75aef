# Stops that end by themselves

The ownership of stops and the record that this entry describes were replaced: see [stop-table.md](stop-table.md).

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

## When a lease begins

The time counted from the command's start. On a saturated host, `stop_for 100ms` of 64 sleeping ranks expired before some had got a CPU
to stop on, and their outcome was `unknown`: in 3 of 6 runs of `stop_at_lease_expiry_blocks_node`, three at once beside 12 spinning processes on 3 cores.

| option | outcome |
| --- | --- |
| Report `ok` once the signal is sent | A rank that never stopped would be `ok`. |
| Record the lease without an expiry until it is confirmed | A paused node server would leave the rank stopped. |
| Always wait for the 2 s of `stop` | One thread in state `D` holds the others for 2 s, whatever the lease. |
| Restart the time when the process is seen stopped, and at an expiry unless a thread is in state `D` | Chosen: 0 of 18 runs failed. |

A node server can wait for a CPU too, so the watchdog leaves it 2 s for an unconfirmed lease, unless it is paused. A lease that the watchdog
has ended does not restart, or the command would take effect a second time after the pause.

## `down`

The record of stopped processes was named by the front end's address and the node's name. A new front end has a new port,
so the record was lost, and only a node server read it. It is now named by the session's tag, and `down` and its
agents read it after they have ended the daemons.

The record is a log. Rewriting it, and checking every other stop, for each rank made `stop` quadratic in a node's ranks.

A missing record proves nothing: an ssh login may have another `/tmp` or PID namespace than the node server had. So a
node that did not confirm still gives status 3, and `tgfs remove` now records the nodes that it takes off the roster.
The cost is status 3 after the removal of a dead node that had stopped nothing.

## Queues

Reads and writes of a process shared one queue, so a stack read on a hung file system blocked `resume`. The front end
already runs a group's operations one at a time, so the node's queue matters only for calls past their deadline. The
result of such a read is discarded, and nothing needs to be ordered after it. Each file now has its own queue. Writes to
`ctl` still run in order.

A call first counted as stuck 50 ms after any operation had given it up, so one client with `timeout=100ms` made the reads of
all others partial. Two rules were considered. By age alone (stuck once it has been blocked for the waiting operation's
timeout), a short read at 0 s still fails a long one at 5.5 s that would have succeeded at 6 s. Waiting in full each time makes
every read of a job with one hung rank take its whole timeout. So a call is awaited once for each timeout. What remains is
that two clients with equal timeouts share one wait.

## A read's own stop

`status`, `stop` and `renew` each read `/proc` for themselves. Beside a client that read `registers`, a third of all
`where=state=stopped` results were wrong, and `tgfs stacks --stop` resumed ranks that the user had stopped. The state `t` is
the easy half, since the tracer's name identifies it. The hard half is `R`: a seizure and a detach each wake a stopped thread,
and after the detach nothing in `/proc/PID/status` tells it from a running one until it gets a CPU.

| option | outcome |
| --- | --- |
| One lock for reads and `status` | `status` would wait for a read, up to 5 s for a starved thread. |
| Trust the node's own record of stops | Wrong after another program's `SIGSTOP` or `SIGCONT`. That was the fault of `renew`. |
| Confirm every `R` by growing CPU time | Needs no hook, but costs each `status` of a running rank a scheduler tick or more. |
| The tracer reports seizures and stops; only a suspicious `R` is confirmed | Chosen (`stop_state.h`). It costs a read no system call. |

An `R` is suspicious if the thread was last seen stopped, or if `stat` still shows a stop signal. The second test needs
Linux 5.17, and fails once the parent has waited for the stop, as an interactive shell does. The first look at a thread that
another session had just woken then said `running`. So a tracer now locks a byte of `/proc/PID` before it detaches from a
stopped or sleeping thread, and other sessions test for that lock. The first version locked at every seizure. That made
running ranks suspicious too, and a `where=state=stopped` beside another session's reads took 30 ms instead of 4.
Sessions with different mounts of `/proc` do not see each other's locks, and have only the stop signal.

The tool selected the running ranks and later sent them `resume`, which also ended a `stop` that a user had sent in between,
and another tool's snapshot. It now leases all ranks, and `release` ends only one lease.

A stop that another program ends and then replaces with its own is noticed only if a read or command falls in between.
Context switches, CPU time and the instruction pointer would reveal more, but a debugger changes them too, and a wrong
conclusion would leave a rank stopped after `tgfs down`.

# One launch record

## Problem

`up`, `down` and `remove` kept five files: the plan, the launch's circumstances, its timeout, the removed nodes, and the shutdown's
five lists of names. A kill between two writes left a combination that each reader had to interpret, and the front end deleted one of them.

## Design

One record, written atomically under the launch lock. Its table has a *remnant* for each daemon that may remain: whether its host needs a
login, whether it is unconfirmed, unresolved or given up, and its incarnations. A removed node, a host of a lost roster and a node that
missed the shutdown are all rows of it. The front end's report overwrites the rows of the daemons that it knows. Each further step of `down`
is idempotent and settles rows, and the session ends when no row can be settled by a later call. `up` runs the same code on a previous session and
on its own failed launch. The shutdown carries the epoch, so a later front end outdates it without touching the file.

## What stayed

The code shrank by only about 45 lines, because each of the five ways to end a daemon is the only one for some case:

| way | the only one for |
| --- | --- |
| The tree's shutdown | Confirmed resumption on hosts without a launcher |
| A scan for the tag | Daemons that never joined, and simulations without a front end |
| A login | Paused daemons on other hosts, and the stops of dead ones |
| The incarnation's lock | A paused daemon of this host that was started by hand |
| A direct exit message | A daemon on another host that was started by hand, and is cut off from its parent |

Dropping `tgfsd` by hand would remove the last two, but it is a released interface.

Wrong guess: with its full identity in the table, `down` also killed a paused node that the user had removed. That node now gets only an exit
message, as before.

## What holds of "one record and one idempotent loop"

| part | state |
| --- | --- |
| One record | Holds for what the commands decide. The front end's own files, such as the roster and the address, remain beside it. |
| No code for earlier releases | Holds: `check_same_release` refuses their sessions. |
| `down` is idempotent | Holds. The five ways are the ordered steps of `SessionShutdown::run`, and a further call continues from the record. |
| One loop | Does not hold. A call makes one pass, and the user repeats it. |
| Fewer ways to end a daemon | Does not hold. |
| `up` converges | Did not hold. It shared the code of `down` only to end a previous session or its own failed launch. |

A second reading found no shorter form as a loop that observes, acts and repeats, so none was built. No observation is common to the
ways: a daemon on another host can only be observed by the login or the exit message that also ends it. A second pass would only repeat the timeouts of
unreachable hosts. Most of `session_stop.cpp` decides which stopped processes are confirmed, and a loop needs that too.

## Later

`up` now starts a missing standby, remote front end or mount, and leaves dead node servers to `status` (`session-identity.md`).

# One state for order, closing and the ledger

## Problem

A node must refuse a replayed write, a late `stop` after a `resume` on another group, an open after its close, and
anything from an earlier front end. It must also learn when to release groups, ledger entries and contents.

## Options

1. A sequence number for each group, a session-wide write number with the outstanding set, a watermark of closed
   groups, and a close operation. That is four checks, and a third trip through the tree for each `cat`.
2. **One versioned `SessionState`**, the open groups and the pending operations, in every request and heartbeat. A
   daemon keeps the newest, and runs only an operation that is pending in it.

The second was built, and the first was not. The front end ends an operation before it answers the caller and before
it starts the group's next one, so every later request carries a state without it. That gives each of the refusals
above from one check. The ledger is keyed by operation number and lives exactly as long as the operation is
pending. A close sends nothing; a trip at 16,000 nodes costs about 50 ms of all 32 cores.

An operation keeps the route with which it started, incarnations included. Otherwise a retry could reach a restarted
node, whose `ESTALE` would report `failed` for a write that the earlier incarnation had applied.

The cost is a few bytes a request for each open group, and a close that takes up to a heartbeat a level to reach an
idle node.

# Replaced daemons, lost epochs and hung machines

## A replaced node server took its name back

The roster remembered one replaced incarnation, and refused it only while the successor was up. After two replacements the
first one returned, without the writes that its successors had acknowledged.

| option | outcome |
| --- | --- |
| Refuse every incarnation that was ever replaced | Rejected on paper: the delayed join of a dead process would evict the live holder for good. The list also grows without bound. |
| Order incarnations by start time | Rejected on paper: it compares the clocks of different hosts. |
| **The front end offers a generation, and the replacement joins again with it** | One more round trip, only for a replacement. A dead process cannot take an offer, and an admitted one does not. |

## A front end without its directory

It started at epoch 1, and its old daemons dropped its requests as stale while they answered its heartbeats. An epoch from
the wall clock would fail after a reboot with a wrong clock, so a join now carries the daemon's epoch, and the front end
raises its own.

The first version failed 3 of 6,000 simulator seeds. Nodes released all groups at a new epoch, so a late join broke the
groups that were open on the nodes that had joined earlier. The release was never needed for safety: a group's operations
reach only nodes that answered its open, and the open replaces any older group with that ID. Without it, 8,000 of 8,000
seeds pass.

## A machine that hangs with its relays

Each failed relay's children move to a new parent, which presumes them up and needs 3 s to suspect them. A node under two
hung relays was awaited three times.

Reporting every parent's suspicions was rejected on paper: a relay that is itself cut off suspects healthy nodes. The
front end now uses what an operation has already established. A node that every attempt gave up becomes `suspect` as soon as
no monitoring parent reports it as up. That condition has to be kept and tested again at each report, because the hung
relay's last report can still vouch for the node when the operation ends. An operation whose timeout is below about
4 s gives up no node, so such operations still wait until the last level has been suspected.

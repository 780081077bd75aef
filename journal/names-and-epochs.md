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

The join's epoch was not enough. A delayed heartbeat of a dead front end could reach a daemon after it had sent its join,
with the epoch that the new front end then had too. The daemon answered a new open from its ledger. The epoch now travels with the
roster's random ID. A front end that a daemon's state supersedes does not count as contact, so the daemon joins again, and any
such join raises the epoch.

## The nodes that it does not know

Such a front end said `complete` over the 1 of 17 nodes that had joined so far.

| option | outcome |
| --- | --- |
| Be partial until no old daemon has joined for a while | Rejected on paper: a paused node is then left out silently. |
| Every daemon keeps all names | Rejected on paper: names that do not fold take megabytes on each node. |
| A flag that each operation checks | Rejected on paper: targets are chosen before an operation and judged after it, and every tool would need the new cause. |
| **Heartbeats carry the count and a checksum of the names; the rest is one roster entry that is down** | Every layer already reports a missing node, and `tgfs remove` already clears one. |

That left the time before the first old daemon joins, up to 8 s, in which a restarted node server beside the front end made a
complete session of one. The front end's own children now retry every 250 ms, so a front end with a fixed port and an
empty roster waits 1 s. A predecessor's children that are all paused or cut off during that second remain unknowable.

## A machine that hangs with its relays

Each failed relay's children move to a new parent, which presumes them up and needs 3 s to suspect them. A node under two
hung relays was awaited three times.

Reporting every parent's suspicions was rejected on paper: a relay that is itself cut off suspects healthy nodes. The
front end now uses what an operation has already established. A node that every attempt gave up becomes `suspect` as soon as
no monitoring parent reports it as up. That condition has to be kept and tested again at each report, because the hung
relay's last report can still vouch for the node when the operation ends. An operation whose timeout is below about
4 s gives up no node, so such operations still wait until the last level has been suspected.

## Old daemons that are all silent

No message can tell a front end of a roster whose daemons are all silent, so it needs state that survives its directory. The key
must survive, so the roster's summary is now kept beside it. A file in the home directory would also have matched unrelated
sessions with the same key and port. The front end renews the file, and one older than the orphan timeout is ignored: otherwise a
session that a batch system had killed would make the next one partial.

# Whose end closes a client's files

The front end took the end of a connection for the death of its client. That is true of a local socket only. A gateway that got `SIGTERM` in an orderly
shutdown closed the files of a client that would have survived a power loss.

| option | outcome |
| --- | --- |
| At the connection's end, check whether the gateway is alive. | Rejected on paper. A gateway also exits right after its last client. |
| The gateway sends a last request on the client's connection. | Rejected on paper. The socket can be full, the connection may have ended with an earlier front end, and a killed client's last write would no longer be the last request, which never runs. |
| **The gateway reports the client's end on a connection of its own.** | It names the client's key and hello, so a report from an old route has no effect. Without one, the files stay for an hour, as after a replacement. |

The pending changes are revoked at the connection's end in any case. The cost is one more local connection for each remote client, and that a client
whose host vanishes holds its groups for 70 minutes instead of 10. Ending them at the gateway's own timeout would close the files of an idle client that
has moved to another gateway.

A new connection now also takes over writable exported files. The old object is harmless unless it is in a change of several operations. That file is
still dropped, and its client refuses further changes anyway, because it has no outcome for that one.

The opposite mistake: a successor has no connection of an idle client, and so missed its death. The journal now has the PIDs of each local client
with open files. A standby keeps such records in a second journal that is not replicated, because the primary can neither see those PIDs nor poll them.
The clients of a primary that steps down still lack one. Before the standby's records, the history checker ended two runs with 64 and 96 open groups. My guess, not verified, is the mounts of the hosts that it ends.

## What a successor holds

A predecessor shares one table of names, 41 MiB for 512,000 scattered ranks, among all groups of a job. The successor built one for each handle, and the
journal had 2 MB for each named group. Counting those 2 MB against the budget would have refused about the 25th group, by my estimate. Both are now
shared by content: `MembershipCache::restore_membership`, and `JournalTable::kNameTables`. An open after a replacement still builds its own table
beside the restored one.

# A forked child keeps the groups of a killed client

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** The groups and files stay until the child exits.

**Cause:** Only the end of the socket releases them.

**Fix.** Each second, the front end checks whether the processes that made and last used a connection have exited, and then releases
its files and groups. The connection stays, so a client that becomes a daemon can go on. `tgfs stacks --stop` opts out,
because its cleanup process needs the group for `release`.

**Test.** `tests/cases/named_groups/forked_child_keeps_groups_of_killed_client.sh`.

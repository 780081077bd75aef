# A forked child keeps the groups of a killed client

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** The groups and files stay until the child exits.

**Cause:** Only the end of the socket releases them.

**Fix:** None. Closing a connection once the process that connected has exited passes the case, but the cleanup process of
`tgfs stacks --stop` relies on its inherited socket to keep the group: after a kill of the tool, its `release` could find
none, and the job would stay stopped until the lease expires. That process first needs a descriptor of its own.

**Test:** `tests/cases/named_groups/forked_child_keeps_groups_of_killed_client.sh`.

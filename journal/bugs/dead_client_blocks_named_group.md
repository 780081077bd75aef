# A killed client's read blocked a named group

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `resume` failed for all healthy ranks until the dead client's read timed out.

**Cause:** Only the end of an operation freed the group's queue.

**Fix:** The end of a connection, and the release of a file on the mount, take its reads out of the queue. They still run to
their end, but no client can see their order.

**Test:** `tests/cases/named_groups/dead_client_blocks_named_group.sh`.

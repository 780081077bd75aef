# A write behind crashed relays was copied for each node

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** One write of 512 KiB to 800 nodes took the front end to 382 MiB.

**Cause:** Each link queued its own copy of the request, and behind a crashed relay the front end has a link to every node.

**Fix:** The operation is the last field of a request, and the send queues share equal suffixes.

**Test:** `tests/cases/budgets/large_write_after_relay_crash_exceeds_memory.sh`.

# Large write on slow link loses nodes

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A write of 512 KiB over 20 Mbit/s made every node suspect.

**Cause:** Heartbeats waited behind the request, and that counted as silence.

**Fix:** Silence does not count while TCP sends a backlog or a message is arriving, and large operations are not hedged then. Testing only for data in flight failed, because BBR paces a slow flow with nothing in flight. Merely pausing the count failed once, because the samples that missed the congestion added up.

**Test:** `tests/cases/deadlines/large_write_on_slow_link_loses_nodes.sh`

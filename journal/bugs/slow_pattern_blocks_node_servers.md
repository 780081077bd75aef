# A slow pattern blocked the node servers

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Every node was given up, and another client's `resume` failed.

**Cause:** The event loop's share of a read was bounded in bytes, whatever the pattern cost for each.

**Fix:** It is also bounded by bytes times the size of RE2's program. A longer search runs on a worker thread.

**Test:** `tests/cases/deadlines/slow_pattern_blocks_node_servers.sh`.

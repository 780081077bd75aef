# Relay unused after partition

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Nodes never returned to a restarted relay that had once been cut off from them.

**Cause:** The roster avoided the relay by name.

**Fix:** It avoids an incarnation. Without a restart the nodes still stay where they are: a periodic retry would delay operations behind a permanent firewall.

**Test:** `tests/cases/recovery/relay_unused_after_partition.sh`

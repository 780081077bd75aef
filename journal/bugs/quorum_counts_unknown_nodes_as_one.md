# A quorum counted all unknown nodes as one

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** With 12 of 24 nodes back after the loss of the session directory, `quorum=90%` admitted a write.

**Cause:** The roster has one entry for all of them.

**Fix:** The share uses the node count of the lost roster.

**Test:** `tests/cases/roster/quorum_counts_unknown_nodes_as_one.sh`.

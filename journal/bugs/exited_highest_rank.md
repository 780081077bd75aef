# Exited highest rank

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The read was `complete`.

**Cause:** Only nodes that still had the job contributed to its size.

**Fix:** `JobHistory` keeps the highest rank that an open has seen, until the ranks of all nodes have restarted.

**Test:** `tests/cases/selection/exited_highest_rank.sh`

# Tail fails for finished node

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** `tgfs tail` exited with status 3 for a node whose lines it had all printed.

**Cause:** Later rounds read that node again, and counted its errors.

**Fix:** They are ignored once the node has ended.

**Test:** `tests/cases/log_following/tail_fails_for_finished_node.sh`

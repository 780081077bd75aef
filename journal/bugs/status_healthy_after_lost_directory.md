# Status healthy after lost directory

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `tgfs status` said `healthy` with no node up.

**Cause:** The topology hid `unknown_nodes` during that second.

**Fix:** It is hidden only if no earlier nodes are known.

**Test:** `tests/cases/roster/status_healthy_after_lost_directory.sh`

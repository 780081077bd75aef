# Tail loses lines after unreadable start

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** If a node server restarted before its first batch, `tgfs tail -f` lost lines without a diagnostic.

**Cause:** Without a position, the new follower starts at the last lines.

**Fix:** Standard error names the node. The position was lost with the node server.

**Test:** `tests/cases/log_following/tail_loses_lines_after_unreadable_start.sh`

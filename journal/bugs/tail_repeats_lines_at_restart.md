# Tail repeats lines at restart

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** After a node server's restart, `tail -f` repeated lines.

**Cause:** It started again at the last lines.

**Fix:** With `cursor=resumable`, batches carry their position, and the new open gets it back. The node finds a rotated
file by its inode number, and reports a gap if the position no longer exists.
`test_tail_follows_a_node_through_restarts` had asserted the repeated lines.

**Test:** `tests/cases/log_following/tail_repeats_lines_at_restart.sh`

# Tail loses rotated lines after front end pause

**Found by** an independent tester (a model), in a review of 3ed57af.

**Symptom.** After a long pause of the front end, `tgfs tail -f` loses the unread lines of a rotated and removed file. Its warning blames
the node server.

**Cause.** [The new group](tail_exits_after_front_end_pause.md) lacks the files that the old one had pinned.

**Fix.** None was attempted.

**Test.** `tests/cases/log_following/tail_loses_rotated_lines_after_front_end_pause.sh`, an expected failure.

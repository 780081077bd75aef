# Tail exits after front end pause

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `tgfs tail -f` exited if a pause of the front end outlasted the timeout of one of its writes.

**Cause.** The library refuses such a file with `ENOTCONN`, and `tail` opened a new group only for restarted nodes.

**Fix.** It opens a new group in that case too, and continues from the printed positions.

**Test.** `tests/cases/log_following/tail_exits_after_front_end_pause.sh`.

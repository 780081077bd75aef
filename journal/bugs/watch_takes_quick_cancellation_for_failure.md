# Watch takes quick cancellation for failure

**Found by** CI, on a2555a5f.

**Symptom.** One rank ended by `SIGTERM` and then another by `SIGKILL`, and `watch` exited with 6.

**Cause.** By reading: two exits that the node server noticed within 5 ms had no order. About 50 runs under load did not
repeat it, and a pause of the node server always does.

**Fix.** Exits on one host have the kernel's order.

**Test.** `test_exits_during_a_pause_of_the_node_server_keep_their_order` in `tests/e2e/events/test_crash_watch.py`.

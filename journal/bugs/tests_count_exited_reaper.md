# Tests count an exited reaper

**Found by** `test_down_ends_paused_daemons_without_a_front_end`, which failed once under load, on 212f4d3.

**Symptom.** After `down`, the test listed `[tgfs-reaper] <defunct>`.

**Cause.** The test was wrong. A reaper's parent is the host's init, which had not yet collected it.

**Fix.** The tests ignore a reaper that has exited. They still count a live reaper and a daemon's zombie.

**Test.** The users of `list_tgfs_processes`, and `tests/cases/launch/up_at_resource_limits.sh`.

# Local recovery orphans live restarted node

**Found by** an independent tester (a model), on e07e751.

**Symptom.** After a manual restart of a node server, `down` left ranks stopped if that server hung, was removed, had joined another address or outlived its front end. A later session resumed what `--leave-stopped` had left.

**Cause.** Since e07e751 the successor moved the stops out of the launched server's record, which every cleanup finds, and no cleanup ended it.

**Fix.** The successor keeps its predecessor's file, and holds a lock with that name. A cleanup kills the lock's holder first. A new local session kills the old roster's node servers.

**Test.** `tests/cases/recovery/local_recovery_orphans_live_restarted_node.sh`, `tests/cases/recovery/down_with_paused_restarted_remote_node.sh`, `tests/cases/recovery/later_down_resumes_rank_left_stopped.sh`, `tests/cases/recovery/lost_directory_forgets_adopted_stops.sh`, `tests/cases/recovery/down_misses_remote_node_with_other_join_address.sh`, `tests/cases/recovery/down_misses_removed_restarted_node.sh`.

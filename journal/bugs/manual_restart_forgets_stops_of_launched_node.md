# Manual restart forgets stops of launched node

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** Ranks stayed stopped after a `down` with status 0 if a launched node server had been restarted with `tgfsd`.

**Cause.** Launched and manually started node servers name their stop records differently, and each step looked for one name.

**Fix.** Every record has its writer's incarnation, by which a successor and a new local session find it. The agent of `down` also resumes the record that is named after the front end's address.

**Test.** `tests/cases/recovery/manual_restart_forgets_stops_of_launched_node.sh`, `tests/cases/recovery/down_misses_stops_of_restarted_remote_node.sh`, `tests/cases/recovery/local_recovery_forgets_restarted_node.sh`.

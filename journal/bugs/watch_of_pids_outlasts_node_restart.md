# Watch of pids outlasts node restart

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `watch --pids` never ended after a restart of the node server.

**Cause.** Its members failed with `ESTALE` for ever, which was neither an exit nor an error.

**Fix.** It exits with status 1 once no other member is left.

**Test.** `tests/cases/missed_hangs/watch_of_pids_outlasts_node_restart.sh`.

# Lost directory with expired record

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Results were `complete` without the old nodes.

**Cause:** An old record was ignored, although paused daemons outlast `--orphan-timeout`.

**Fix:** A record does not expire. `tgfs remove unknown_nodes` clears its nodes.

**Test:** `tests/cases/roster/lost_directory_with_expired_record.sh`

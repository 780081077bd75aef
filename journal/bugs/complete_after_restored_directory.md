# Complete after restored directory

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Results were `complete` without the node.

**Cause:** Only another or an empty roster was compared with what daemons and the record knew.

**Fix:** Each saved state has a version. A daemon that knows a later one answers a new front end only after its join,
and the record is compared too.

**Test:** `tests/cases/roster/complete_after_restored_directory.sh`

# Tail reports false rotation beside copy

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** An earlier copy of a log caused a false diagnostic at its rotation.

**Cause:** Each birth time after the log's counted.

**Fix:** It must also be after the last poll at which the log had its path.

**Test:** `tests/cases/log_following/tail_reports_false_rotation_beside_copy.sh`

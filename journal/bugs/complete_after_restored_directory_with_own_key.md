# Complete after restored directory with own key

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** Results were `complete` without a silent node after a restore with a generated key.

**Cause:** Such a session had no record.

**Fix:** It has one as soon as it has more nodes than it expects.

**Test:** `tests/cases/roster/complete_after_restored_directory_with_own_key.sh`

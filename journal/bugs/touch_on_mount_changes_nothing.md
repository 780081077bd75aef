# Touch on mount changes nothing

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** `touch` succeeded and changed no time.

**Cause:** The mount ignored times.

**Fix:** `WriteMode::kSetTime`.

**Test:** `tests/cases/file_writes/touch_on_mount_changes_nothing.sh`

# Last report on mount misses command

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** `results/last` on the mount showed an older write than the latest `tgfs write`.

**Cause:** As for last_report_of_other_mount_client.

**Fix:** The same.

**Test:** `tests/cases/file_writes/last_report_on_mount_misses_command.sh`

# Last report of other mount client

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** `results/last` on the mount showed another session's write.

**Cause:** The mount passed no PID, so all its clients had one ID.

**Fix:** It passes the PID.

**Test:** `tests/cases/file_writes/last_report_of_other_mount_client.sh`

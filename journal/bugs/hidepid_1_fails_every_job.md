# Hidepid 1 fails every job

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** No job of the node was readable.

**Cause:** The scan failed on any error but `ESRCH`.

**Fix:** A process that /proc denies is recorded as hidden.

**Test:** `tests/cases/selection/hidepid_1_fails_every_job.sh`

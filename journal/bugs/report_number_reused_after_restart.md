# Report number reused after restart

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** After a front-end crash, `results/N` was the report of another write.

**Cause:** Each front end numbered its operations from 1.

**Fix:** A front end that has a predecessor numbers from its start time in microseconds, which needs no saved state.

**Test:** `tests/cases/recovery/report_number_reused_after_restart.sh`

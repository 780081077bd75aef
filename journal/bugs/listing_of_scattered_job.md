# The listing of a scattered job was refused

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `ENOMEM` for 512,000 ranks.

**Cause:** Each short run of a node took 640 bytes until all nodes had answered.

**Fix:** The ranks of short runs are collected as numbers, and joined at the end.

**Test:** `tests/cases/budgets/listing_of_scattered_job.sh`.

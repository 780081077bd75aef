# Complete after loss in first second

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** A result was `complete` without a node that had joined in the first second of the previous front end.

**Cause:** The record was written only with the first plan.

**Fix:** It is also written after the joins before that plan.

**Test:** `tests/cases/roster/complete_after_loss_in_first_second.sh`

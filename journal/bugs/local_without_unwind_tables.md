# Local without unwind tables

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** With only `.debug_frame`, locals were wrong beside pushed arguments.

**Cause.** The rules of the prologue were not asked for, so nothing was corrected.

**Fix.** They are.

**Test.** `tests/cases/values/local_without_unwind_tables.sh`.

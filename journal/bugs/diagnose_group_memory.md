# Diagnose group memory

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** It aborted with `std::bad_alloc`.

**Cause.** Bitmaps reached up to the values of such names, from 2^32.

**Fix.** Sets with high values stay ranges.

**Test.** `tests/cases/crashes/diagnose_group_memory.sh`.

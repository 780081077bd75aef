# Throttled rank is hung

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A rank that computed between samples, but was stopped at each, was `hung`.

**Cause.** A thread that was stopped in every sample counted as idle.

**Fix.** It is idle only if its position, state and CPU time are also unchanged.

**Test.** `tests/cases/false_hung/throttled_rank_is_hung.sh`.

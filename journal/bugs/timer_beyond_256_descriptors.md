# Timer beyond 256 descriptors

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The wait was `hung`.

**Cause.** Only 256 descriptors were inspected.

**Fix.** 16,384 are inspected, and a wait for more has an unknown timeout.

**Test.** `tests/cases/false_hung/timer_beyond_256_descriptors.sh`.

# Child of driver computes

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A rank was `hung` while a child of its driver computed its input.

**Cause.** Another child of a wrapper counted only if it shared a descriptor with the rank that the wrapper lacked.

**Fix.** It also counts if it has been runnable for most of its life, or holds the rank's redirected input.

**Test.** `tests/cases/false_hung/child_of_driver_computes.sh`.

# Watch reports hang while driver computes

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A rank was `hung` while its parent, a Python driver, computed its next input.

**Cause.** The rank's wrappers were not observed.

**Fix.** A wrapper of one rank that is no launcher, shell or known tool counts as a background command of uncertain
origin. Cost: a loop or a wait for I/O below a driver that keeps running is now `undetermined`.

**Test.** `tests/cases/false_hung/driver_of_rank_computes.sh`.

# Sampling test starts last readers after the run

**Found by** the test suite, under load.

**Symptom.** `test_continuous_sampling.py` had 2 reads of `wait` in 50 runs, and about 490 of `affinity` and `cmdline`.

**Cause.** The counts fell in alphabetical order, in which the readers start. So the last ones probably started after a
run's end.

**Fix.** The files with the fewest reads start first. The workload and the required counts are unchanged.

**Test.** That test

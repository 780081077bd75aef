# Scenario is diagnosed before last call

**Found by** `test_mpi_job[early_finalize-mpich]`, once, in a run of the CI.

**Symptom.** The verdict was `undetermined`, because rank 2 ran in its last reduction.

**Cause.** Probably the test: a rank signals before its last MPI call, so on a loaded host the first sample can precede
that call or its messages. The verdict is then right. 60 runs, six at a time on four cores, did not reproduce it.

**Fix.** The scenarios wait until each runnable thread has had 30 ms of CPU time or has slept, once for each rank. Their
expectations are unchanged.

**Test.** `tests/e2e/diagnosis/test_scenarios.py`.

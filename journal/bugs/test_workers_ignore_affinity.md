# Test workers ignore affinity

**Found by** a run of `make test` on two cores of a larger, busy host, on c604868.

**Symptom.** 12 workers shared the two cores, and 7 of 1,892 tests failed ([output](../failures/twelve_workers_on_two_cores.txt)).
Those failures were not examined one by one.

**Cause.** xdist's `--numprocesses=logical` counts the host's cores, whatever the affinity.

**Fix.** The count comes from `nproc`.

**Test.** None.

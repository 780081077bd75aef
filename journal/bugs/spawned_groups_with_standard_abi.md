# Spawned groups with standard abi

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** With `libmpi_abi.so`, spawned groups were mixed in one job.

**Cause.** The library's name was not recognized.

**Fix.** It is.

**Test.** `tests/cases/selection/spawned_groups_with_standard_abi.sh`.

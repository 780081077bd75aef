# Spawned groups after finalize

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** Spawned groups that are first seen after `MPI_Finalize` can be mixed in one job.

**Cause.** The library no longer points to the group's name, so each host counts its own groups.

**Fix.** None. Its static data still has several groups' names, but nothing that proves which is its own.

**Test.** `tests/cases/selection/spawned_groups_after_finalize.sh`, an expected failure.

# Spawned groups after finalize

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** Spawned groups that are first seen after `MPI_Finalize` can be mixed in one job.

**Cause.** The library no longer points to the group's name, so each host counts its own groups.

**Fix.** Its buffer of the last command to the launcher, `cmd=get kvsname=...`, still has the name. A host still counts
if another command, such as a spawn, has overwritten that buffer.

**Test.** `tests/cases/selection/spawned_groups_after_finalize.sh`.

# Spawned groups on two hosts

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A `complete` job has ranks of two groups of MPICH's `MPI_Comm_spawn`, if an earlier group ran on only some
hosts.

**Cause.** MPICH gives a group no variable, so each host numbers the groups that it sees.

**Fix.** None. The group's name is only in a static variable of the library, which has no symbol in a stripped build.
Programs and arguments do not identify a group, since one may have several.

**Test.** `tests/cases/selection/spawned_groups_on_two_hosts.sh`, an expected failure.

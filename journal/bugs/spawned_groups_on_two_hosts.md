# Spawned groups on two hosts

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A `complete` job had ranks of two groups of MPICH's `MPI_Comm_spawn`, if an earlier group ran on only some
hosts.

**Cause.** MPICH gives a group no variable, so each host numbered the groups that it saw.

**Fix.** The number is in the name of the group's key-value space, `kvs_PID_NUMBER_...`. A stripped library has no
symbol for it, so the node server follows the heap pointers in the library's static data, and accepts a unique number.
Cost: one read of about 4 MiB for each spawned rank. A host still counts where it cannot read that name: before
`MPI_Init`, with a static library, or without the right to trace.

**Test.** `tests/cases/selection/spawned_groups_on_two_hosts.sh`.

# Spawned groups before initialization

**Found by** the developer (a model) who fixed [spawned groups](spawned_groups_on_two_hosts.md).

**Symptom.** Before `MPI_Init`, the ranks of one spawned group of MPICH are in different jobs, or in another group's.

**Cause.** A rank gets its group's number only in `MPI_Init`, so each host counts its own groups.

**Fix.** None was tried. Until then, only the memory of Hydra's proxy has the number.

**Test.** `tests/cases/selection/spawned_groups_before_initialization.sh`, an expected failure.

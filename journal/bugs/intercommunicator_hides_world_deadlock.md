# Intercommunicator hides world deadlock

**Found by** an independent tester (a model), on 44a8199.

**Symptom.** A deadlock within MPI_COMM_WORLD is `undetermined` if an MPICH rank has an intercommunicator.

**Cause.** Since c5126c1, an unknown request of such a rank may await another group.

**Fix.** None. Undoing that commit would restore a false `hung`.

**Test.** `tests/cases/missed_hangs/intercommunicator_hides_world_deadlock.sh`, an expected failure.

# Freed communicator hides deadlock

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** Under MPICH, a pending receive on a freed communicator made a deadlock `undetermined`, as after
`MPI_Comm_spawn`.

**Cause.** Every context without a communicator counted as that of an intercommunicator. A regression of c4f2f50.

**Fix.** It does so only while the rank has an intercommunicator.

**Test.** `tests/cases/missed_hangs/freed_communicator_hides_deadlock.sh`.

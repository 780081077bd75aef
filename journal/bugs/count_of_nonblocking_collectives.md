# Count of nonblocking collectives

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Three `MPI_Iallreduce` on one communicator gave `pending_count: 1`.

**Cause.** All nonblocking collectives of a communicator were merged.

**Fix.** Only messages with one internal tag are merged.

**Test.** `tests/cases/values/count_of_nonblocking_collectives.sh`.

# Command after exited rank is rank

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** After `./solver; sleep` had passed every solver of a node, `sleep` was the rank in a `complete` result.

**Cause.** A later command was rejected only while a local peer still ran the solver.

**Fix.** A utility never follows a rank that had a communication library. A first version also rejected programs, which hid
the solver after a partitioner that loads MPI (`program_after_mpi_command_is_no_rank.sh`).

**Test.** `tests/cases/selection/command_after_exited_rank_is_rank.sh`.

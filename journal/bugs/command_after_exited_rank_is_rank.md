# Command after exited rank is rank

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** After `./solver; sleep` had passed every solver of a node, `sleep` was the rank in a `complete` result.

**Cause.** A later command was rejected only while a local peer still ran the solver.

**Fix.** A command without a communication library never follows a rank that had one.

**Test.** `tests/cases/selection/command_after_exited_rank_is_rank.sh`.

# Where pattern with spaces

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** `where=stack !~ MPI_Wait` selected every rank.

**Cause.** The pattern kept its leading space.

**Fix.** A pattern is trimmed if its operator follows a space.

**Test.** `tests/cases/selection/where_pattern_with_spaces.sh`.

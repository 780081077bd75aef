# Python stack fails beside subprocesses

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** A spinning Python or Open MPI rank whose other thread kept running commands had no stack or variables.

**Cause.** Each young child forbade a stop, and there always was one.

**Fix.** A young child delays a stop by 150 ms at most, unless a write is blocked. Its exit can then give another call EINTR.

**Test.** `tests/cases/read_effects/python_stack_fails_beside_subprocesses.sh`, `tests/cases/read_effects/mpi_reads_fail_beside_subprocesses.sh`, `tests/cases/read_effects/native_stack_fails_beside_subprocesses.sh`.

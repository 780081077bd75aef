# Watch crash misses fatal error of mpich

**Found by** a tester who acted as a user (a model), on d55b0bcb.

**Symptom.** A fatal MPI error under MPICH was not held, and a healthy rank was blamed.

**Cause.** MPICH's error handler does not call `PMPI_Abort`.

**Fix.** `@crash` also stops in `MPIR_Handle_fatal_error`, which it finds by its message, on x86-64.

**Test.** `tests/cases/first_failure/watch_crash_misses_fatal_error_of_mpich.sh`.

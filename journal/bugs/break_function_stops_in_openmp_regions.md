# Break function stops in openmp regions

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** `break solve` also stopped in each OpenMP region of `solve`, and a function with four regions was refused.

**Cause.** `solve._omp_fn.N` counted as a clone.

**Fix.** Outlined regions, coroutine bodies and resolvers are no entries.

**Test.** `tests/cases/breakpoints/break_function_stops_in_openmp_regions.sh`.

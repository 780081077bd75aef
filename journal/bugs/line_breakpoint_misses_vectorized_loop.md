# Line breakpoint misses vectorized loop

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** `break program.c:4` was `ok`, but the line ran without a hold.

**Cause.** Only the lowest address of each function was set.

**Fix.** In optimized code, each copy of the line's first statement is set.

**Test.** `tests/cases/breakpoints/line_breakpoint_misses_vectorized_loop.sh`.

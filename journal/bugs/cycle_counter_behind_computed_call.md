# Cycle counter behind computed call

**Found by** the developer (a model), on c4f2f50.

**Symptom.** A loop that read the cycle counter through a function pointer or another library was `hung`.

**Cause.** The search for `rdtsc` followed only direct calls within the files on the stack.

**Fix.** It enters all libraries but the system's and MPI's. After a computed call it also searches each function whose
address is in a register, on the stack or in the variables of the caller's file. An address that is only on the heap is
still missed.

**Test.** `tests/cases/false_hung/cycle_counter_behind_computed_call.sh`.

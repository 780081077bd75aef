# Cycle counter behind computed call

**Found by** the developer (a model), on c4f2f50.

**Symptom.** A loop that read the cycle counter through a function pointer or another library was `hung`.

**Cause.** The search for `rdtsc` followed only direct calls within the files on the stack.

**Fix.** It enters all libraries but the system's and MPI's. After a computed call it also searches the resident code of
the caller's file, and each function whose address is in a register, on the stack or in that file's variables. Another
library's function whose address is only on the heap is still missed: most MPI jobs load some library that has `rdtsc`.

**Test.** `tests/cases/false_hung/cycle_counter_behind_computed_call.sh` and `cycle_counter_behind_heap_pointer.sh`.

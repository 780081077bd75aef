# Cycle counter in other library

**Found by** the developer (a model), on e8f647c.

**Symptom.** A loop with a deadline is `hung` if it reads the cycle counter in another library, through a pointer on the
heap.

**Cause.** The scan follows only the pointers in registers, on the stack and in globals.

**Fix.** None. A scan of every loaded library would find a read in unrelated ones, and was not built.

**Test.** `tests/cases/false_hung/cycle_counter_in_other_library.sh`, an expected failure.

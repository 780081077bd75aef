# Cycle counter in other library

**Found by** the developer (a model), on e8f647c.

**Symptom.** A loop with a deadline is `hung` if it reads the cycle counter in another library, through a pointer on the
heap.

**Cause.** The scan follows only the pointers in registers, on the stack and in globals.

**Fix.** If the loop has a computed call, the scan follows pointers through three levels of objects (512 objects of 128
bytes at each), and searches the first 64 instructions of each function that they name. The limits keep unrelated
libraries out; a clock beyond them is still missed.

**Test.** `tests/cases/false_hung/cycle_counter_in_other_library.sh`.
Also `tests/cases/false_hung/cycle_counter_behind_virtual_call.sh`.

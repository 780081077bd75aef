# Cycle counter deadline

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The loop was `hung`.

**Cause.** The breakpoints see only calls into the vDSO.

**Fix.** The code that the loop can reach by direct calls is searched for reads of the cycle counter, the CPU time or a
timer. Cost: such a read after the loop also makes it `undetermined`.

**Test.** `tests/cases/false_hung/cycle_counter_deadline.sh`.

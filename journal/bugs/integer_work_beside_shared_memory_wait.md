# Integer work beside shared memory wait

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** Ranks that count between calls of `MPI_Test` are `hung` while another rank spins on a flag in a shared
window that they will set.

**Cause.** Every proven loop counts as permanently stuck, although another rank can end a loop that reads shared memory.

**Fix.** The evidence has `shared_memory` for a futex in a shared mapping, a System V semaphore, and a loop with an
address of a shared mapping in its registers, stack or globals (a Python loop: with any such mapping). Such a rank is
not permanently stuck. An endless loop with such an address beside ranks that count their tests has the same evidence,
and changed from a right `hung` to `undetermined`.

**Test.** `tests/cases/false_hung/integer_work_beside_shared_memory_wait.sh`.

# Integer work beside shared memory wait

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** Ranks that count between calls of `MPI_Test` are `hung` while another rank spins on a flag in a shared
window that they will set.

**Cause.** Every proven loop counts as permanently stuck, although another rank can end a loop that reads shared memory.

**Fix.** None. The evidence does not say which memory a loop reads. Without it, no endless loop beside ranks that count
their tests would be `hung`.

**Test.** `tests/cases/false_hung/integer_work_beside_shared_memory_wait.sh`, an expected failure.

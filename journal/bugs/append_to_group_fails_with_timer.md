# Append to group fails with timer

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** Python's `open(GROUP, "a")` raised `InterruptedError` beside an interval timer.

**Cause:** A signal ended the size request of `lseek` or `fstat`, which no program repeats.

**Fix:** The request is not interrupted. It ends at its deadline, as a write does.

**Test:** `tests/cases/file_writes/append_to_group_fails_with_timer.sh`

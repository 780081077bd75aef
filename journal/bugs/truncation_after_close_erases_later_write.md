# Truncation after close erases later write

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** The truncation of `fclose(fopen(FILE, "w"))` erased what a process on the node had written after it.

**Cause.** It follows the close, and kept only appends.

**Fix.** It skips a file that has been rewritten since the open. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/truncation_after_close_erases_later_write.sh`.

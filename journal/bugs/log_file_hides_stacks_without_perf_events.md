# Log file hides stacks without perf events

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** Without perf events, spinning MPICH ranks that log to files had no stacks.

**Cause.** Written bytes counted as a transfer on the launcher's blocking socket.

**Fix.** `FileWriteCounter` attributes them by the offsets of regular files. For a thread that has not slept, the file system does not matter.

**Test.** `tests/e2e/safety/test_interrupted_calls.py`.

# Breakpoint survives execve of worker thread

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** After a worker thread's `execve`, the new program was held at the old address.

**Cause.** The end of the old main thread passed for an exit, and its ID then got new registers.

**Fix.** A live thread with the ID of an ended main thread proves an `execve`. That is checked before any register is enabled.

**Test.** `tests/cases/breakpoints/breakpoint_survives_execve_of_worker_thread.sh`.

# Second core read fails during blocked write

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** After one read of `core` during a blocked `write`, every further one failed with `EBUSY`.

**Cause.** The first read's tracer stayed, and `core` needed a stop of each thread.

**Fix.** `core` takes a sleeper's registers from the unwinder, and leaves no tracer.

**Test.** `tests/cases/job_effects/second_core_read_fails_during_blocked_write.sh`.

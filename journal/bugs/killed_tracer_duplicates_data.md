# Killed tracer duplicates data

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** After a read of `core` and `SIGKILL` of the tracer, a pipe's reader got 1,114,112 bytes for 1,048,576.

**Cause.** The interrupt of a blocked `write` left the tracer on its remainder.

**Fix.** No thread that was seen asleep in a transfer is interrupted. [A running thread's window remains](../interrupting-sleepers.md#what-remains).

**Test.** `tests/cases/job_effects/killed_tracer_duplicates_data.sh`.

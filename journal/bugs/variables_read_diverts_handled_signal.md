# Variables read diverts handled signal

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** 1,500 reads of `variables` moved about 100 signal handlers to another thread.

**Cause.** Each read stopped the main thread, and Linux passes over a stopped thread.

**Fix.** `variables` and `values/` use a sample, and stop the thread only if that lacks a value. [The race remains for reads that stop it](../interrupting-sleepers.md#what-remains).

**Test.** `tests/cases/job_effects/variables_read_diverts_handled_signal.sh`.

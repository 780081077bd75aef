# Deadline around several probes is hung

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A loop with one `MPI_Wtime` for two probes was `hung`.

**Cause.** Up to 0.75 clock reads for each poll were attributed to the library.

**Fix.** If a poller reads a clock that rarely, breakpoints at the program's six nearest calls of a clock tell whose
reads they are. An interpreter has no such call sites, so all its reads count: a cycle of Python pollers under Open MPI
has the same counts as a loop with a deadline, and is no longer provable.

**Test.** `tests/cases/false_hung/deadline_around_several_probes_is_hung.sh`.

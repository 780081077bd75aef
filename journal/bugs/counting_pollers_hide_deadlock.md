# Counting pollers hide deadlock

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A deadlock of two `MPI_Test` loops that count their attempts stayed `undetermined`, so `watch` never
reported it.

**Cause.** Any counting poller could be a search.

**Fix.** Pollers that await each other in a cycle, each from a known source, are `stalled`. See [the
design](../ambiguous-evidence.md).

**Test.** `tests/cases/verdict_evidence/counting_pollers_hide_deadlock.sh`.

# Diagnosis has no evidence without perf events

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** Without perf events, a spinning Python rank with a second thread and a blocking socket sometimes gives the diagnosis no evidence.

**Cause.** Each wait for the GIL counts as a possible transfer on that socket.

**Fix.** None yet. The byte counters of the socket could show that it is idle.

**Test.** `tests/cases/read_effects/diagnosis_has_no_evidence_without_perf_events.sh`.

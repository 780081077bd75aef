# Diagnosis has no evidence without perf events

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** Without perf events, a spinning Python rank with a second thread and a blocking socket sometimes gives the diagnosis no evidence.

**Cause.** Each wait for the GIL counts as a possible transfer on that socket.

**Fix.** `SocketMonitor` registers the blocking sockets with an epoll instance, which gets their wake-ups without keeping them open. A sleep counts only if one was woken or is full. Unix sockets have no byte counters that could show this.

**Test.** `tests/cases/read_effects/diagnosis_has_no_evidence_without_perf_events.sh`.

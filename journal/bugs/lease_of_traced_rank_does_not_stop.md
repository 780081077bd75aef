# Lease of traced rank does not stop

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** `stop_for` was `ok` for a rank under strace, which kept running.

**Cause.** A tracer's stop counted as a lasting one, so no signal was sent.

**Fix.** The lease sends SIGSTOP, which the thread takes when its tracer continues it. Cost: a debugger reports that signal, or the SIGCONT at the lease's end.

**Test.** `tests/cases/leases/lease_of_traced_rank_does_not_stop.sh`.

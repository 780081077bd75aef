# Lease of traced rank does not stop

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** `stop_for` was `ok` for a rank under strace, which kept running.

**Cause.** A tracer's stop counted as a lasting one, so no signal was sent.

**Fix.** The lease sends SIGSTOP, which the thread takes when its tracer continues it. A first fix always sent it, and so ended another program's stop of a traced rank. A group stop, or a stop whose tracer rests for 100 ms, now gets none.

**Test.** `tests/cases/leases/lease_of_traced_rank_does_not_stop.sh`.

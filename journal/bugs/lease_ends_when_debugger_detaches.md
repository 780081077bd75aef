# Lease ends when debugger detaches

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A rank with a confirmed lease ran after gdb had detached.

**Cause.** A lease sends no signal to a rank that rests in a debugger's stop.

**Fix.** The node server polls the tracer, and stops the rank after the detach. The rank runs for up to one poll. A queued SIGSTOP would leave no gap, but only SIGCONT withdraws it, which also ends another program's stop that the debugger hides.

**Test.** `tests/cases/leases/lease_ends_when_debugger_detaches.sh`.

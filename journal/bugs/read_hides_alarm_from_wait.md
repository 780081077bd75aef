# Read hides alarm from wait

**Found by** an independent tester (a model), on fefe657.

**Symptom.** Under reads of `registers`, `waitpid` continued after a handled SIGALRM.

**Cause.** Linux restarts a call by returning to its instruction in user mode. A handler that runs just then does not end the call.

**Fix in 0.4.0.** None. Every stop of a sleeping thread has that window. Closing it takes blocking the thread's signals until it is back in the
call, and a killed tracer would leave them blocked. Never stopping a sleeping thread with a handler would cost the register variables
of every MPI or Python rank.

**Since then.** See [completing calls](../completing-calls.md).

**Test.** `tests/cases/read_effects/read_hides_alarm_from_wait.sh`.

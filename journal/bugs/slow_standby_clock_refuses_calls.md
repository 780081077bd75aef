# Slow standby clock refuses calls

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** After the clock of a standby's host had fallen 6 s behind, every call of a connection gave `ETIMEDOUT`.

**Cause.** The front end kept the smallest clock offset for good.

**Fix.** Each response corrects the client's `ServerClock`, in either direction.

**Test.** `tests/cases/late_writes/slow_standby_clock_refuses_calls.sh`.

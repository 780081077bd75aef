# Call after cancellation takes two timeouts

**Found by** an independent tester (a model), on e07e751.

**Symptom.** If the front end continued late in the call after a canceled one, that call took up to twice its timeout.

**Cause.** [Discarding the canceled reply](library_with_paused_front_end.md) and the request each had a whole timeout.

**Fix.** The request is canceled 2 s after the first timeout, as late as any other call fails.

**Test.** `tests/cases/deadlines/call_after_cancellation_takes_two_timeouts.sh`.

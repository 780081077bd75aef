# Call after cancellation is late

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** The call ends up to 2 s after its timeout.

**Cause.** The request is sent only after the canceled reply has arrived, and [the front end gives it a whole
timeout](call_after_cancellation_takes_two_timeouts.md).

**Fix.** None.

**Test.** `tests/cases/deadlines/call_after_cancellation_is_late.sh`, an expected failure.

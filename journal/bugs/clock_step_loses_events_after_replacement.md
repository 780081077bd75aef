# A step of the clock loses events after a replacement

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** A `complete` read of `events` lacked an event after the clock was set back by a minute.

**Cause.** A successor numbered its operations from the clock, so the client's cursor was above them.

**Fix.** The journal has a bound, 8,192 to 16,384 above the latest number, and a successor starts above it.

**Test.** `tests/cases/takeover/clock_step_loses_events_after_replacement.sh`.

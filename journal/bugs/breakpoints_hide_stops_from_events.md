# Breakpoints hide stops from events

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** With any breakpoint set, `events` lacked another program's stops of 190 ms.

**Cause.** A stop waited three polls for a possible hit, and was forgotten if it ended meanwhile.

**Fix.** The stop is only delayed, and precedes the next event.

**Test.** `tests/cases/breakpoints/breakpoints_hide_stops_from_events.sh`.

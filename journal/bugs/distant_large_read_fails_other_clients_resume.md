# Distant large read fails other clients resume

**Found by** an independent tester (a model), on f0b00f3.

**Symptom.** Beside a large read over 10 Mbit/s with a round trip of 300 ms, another client's `resume` misses healthy nodes.

**Cause.** The hedge delay is below the round trip, so every fetch was also sent to the nodes themselves. The copies that lost
stayed queued, outside the fetch window, on both the relays' links and those that the `resume` used to bypass them.

**Fix.** A fetch is not hedged while its relay's link is in the middle of a message or has been silent for under three round
trips, until the relay has used up its share of the time.

**Open.** A node that is the front end's own child has only one link, so its reply can still wait behind the window.

**Test.** `RouterTest`. `tests/cases/deadlines/distant_large_read_fails_other_clients_resume.sh` passes, but random losses
and load can decide it, so it may fail.

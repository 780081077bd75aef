# Distant large read fails other clients resume

**Found by** an independent tester (a model), on f0b00f3.

**Symptom.** Beside a large read over 10 Mbit/s with a round trip of 300 ms, another client's `resume` misses healthy nodes.

**Cause.** Unknown. The fetch window probably fills the link's queue.

**Fix.** None was attempted. With a short round trip, 41a5daa fixes it.

**Test.** `tests/cases/deadlines/distant_large_read_fails_other_clients_resume.sh`, an expected failure.

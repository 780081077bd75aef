# Read during hit stops rank for good

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** A hit during a read left the rank stopped without a lease.

**Cause.** A tracer hid the signal, so the hit was given up after 100 ms, or its lease dropped.

**Fix.** A hit stays pending until its thread has stopped or provably run. Its marker is placed with its lease.

**Test.** `tests/cases/breakpoints/read_during_hit_stops_rank_for_good.sh`.

# Paused breakpoint holder stops rank for good

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** While `tgfs-leases` was paused, a hit had no lease.

**Cause.** Only that process records hits, and nothing continued it.

**Fix.** The node server continues it within 250 ms.

**Test.** `tests/cases/breakpoints/paused_breakpoint_holder_stops_rank_for_good.sh`.

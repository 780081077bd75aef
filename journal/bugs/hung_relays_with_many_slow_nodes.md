# Hung relays with many slow nodes

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Relays that hung just before the deadline cost the healthy ranks of 256 slow nodes.

**Cause:** The front end asked directly only up to 128 nodes.

**Fix:** It asks the lowest level of at most 128 daemons. Relays below that level that hang just then still cost those ranks.

**Test:** `tests/cases/deadlines/hung_relays_with_many_slow_nodes.sh`

# Relay cut off from its nodes

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Nodes that only their relay could not reach were absent for 13 s.

**Cause:** The front end checked the suspicion through the same relay.

**Fix:** A relay marks connection failures, and the front end tries those nodes itself, with at most 64 unanswered links. A node that only it reaches for 2 s moves. `down` now needs that confirmation too. A lost host costs 25 to 125 ms more.

**Test:** `tests/cases/deadlines/relay_cut_off_from_its_nodes.sh`

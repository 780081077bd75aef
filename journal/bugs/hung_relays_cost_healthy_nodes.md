# Hung relays cost healthy nodes

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** With three levels of hung relays, a read of 5 s lacked most nodes.

**Cause:** The backoff of hedges left each level to the probe timeout.

**Fix:** A relay that has used its level's share of the budget is hedged despite the backoff, within the rate limit and 512 links.

**Test:** `tests/cases/deadlines/hung_relays_cost_healthy_nodes.sh`

# Refused relay with distant front end costs nodes

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** Healthy nodes are missing if a firewall rejects their relay and the front end's round trip to them is 120
ms.

**Cause.** The front end's confirmation gets only the time of a usual connection.

**Fix.** It also gets three round trips of the front end's slowest link, at most 1.5 s. A lost host is given up that
much later.

**Test.** `tests/cases/deadlines/refused_relay_with_distant_front_end_costs_nodes.sh`.

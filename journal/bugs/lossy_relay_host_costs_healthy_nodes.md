# Lossy relay host costs healthy nodes

**Found by** an independent tester (a model), on 8995fbe.

**Symptom.** With 20% packet loss on the relays' host, a read gives up a lossless node within 2 s.

**Cause.** Probably the front end accepts the relay's suspicion.

**Fix.** None was attempted.

**Test.** `tests/cases/deadlines/lossy_relay_host_costs_healthy_nodes.sh`, an expected failure.

# Relay crash on slow link costs nodes

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** With a round trip of 400 ms, a relay's crash costs its nodes in the next read.

**Cause.** Probably the handshake of a bypass link counts as the age of its probe.

**Fix.** The first probe of a new peer does not age for three round trips of the daemon's slowest link, at most 1.5 s.

**Test.** `tests/cases/deadlines/relay_crash_on_slow_link_costs_nodes.sh`.

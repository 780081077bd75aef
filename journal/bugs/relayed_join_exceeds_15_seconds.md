# Relayed join exceeds 15 seconds

**Found by** a reviewer of the tests (a model), on d3881fd.

**Symptom.** If a hung relay lost a daemon's join, the node counted only after 15.75 to 19.25 s. The manual states 15 s.

**Cause.** The daemon checks its timeout of 15 s only at each attempt, and those are up to 5.75 s apart. The random seeds
excused every relayed restart for 26 s, even with healthy relays.

**Fix.** The timeout is 11 s, so the direct join starts after 11.75 to 13.5 s. A launch of 160,000 nodes took 6 s, and was not
measured again. The seeds excuse 15 s, and only after a fault of a relay or the front end. A quarter of them again use a short
timeout without any excuse.

**Test.** `NodesWhoseJoinsAHungRelayLosesAreUpWithin15Seconds`.

# Long selector halves wait for node

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** With a selector above 4,096 bytes, a node that paused for 2.7 s was missing from the group, although an
open awaits it for 4 s.

**Cause.** Such an open takes two round trips, and the first had half of the timeout.

**Fix.** The first trip has nearly the whole timeout. So that a hung node takes no time from the others, those that have
answered get the second request after each sixteenth of the timeout.

**Test.** `tests/cases/absent_members/long_selector_halves_wait_for_node.sh` and
`tests/simulation/regression/long_selector_test.cpp`.

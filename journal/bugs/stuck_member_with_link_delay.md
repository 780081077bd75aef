# Stuck member with link delay

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** With a round trip of 80 ms, a stuck rank made its node's other ranks `unknown`.

**Cause:** The time budget ignored the transit.

**Fix:** The receiver deducts the round trip that TCP measured in the link's handshake.

**Test:** `tests/cases/deadlines/stuck_member_with_link_delay.sh`

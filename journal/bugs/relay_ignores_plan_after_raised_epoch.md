# Relay ignores plan after raised epoch

**Found by:** the simulator, once it restored old state.

**Symptom:** After a restore, nodes kept the members of closed groups for good.

**Cause:** The front end raised its epoch without a new plan, so relays took its plan for an old one and stayed orphaned.

**Fix:** Raising the epoch schedules a plan.

**Test:** `JoinTest.RelaysFollowAFrontEndThatRaisesItsEpoch`

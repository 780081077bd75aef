# Stuck member after pause

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A pause of 0.7 s and a stuck rank timed out the node's other ranks. Seed 53004881 of b886cd8 showed the same.

**Cause:** The budget counted from the end of the pause.

**Fix:** Messages carry their send time, and `DelayEstimator` deducts the excess over the smallest recent offset. The first request on a new link has no such reference.

**Test:** `tests/cases/deadlines/stuck_member_after_pause.sh`

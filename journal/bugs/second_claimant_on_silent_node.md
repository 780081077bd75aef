# Second claimant on silent node

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The rank was read and stopped with status 0.

**Cause:** The front end kept no earlier claim.

**Fix:** `JobHistory` keeps an observed ambiguity until its nodes have answered or were removed.

**Test:** `tests/cases/selection/second_claimant_on_silent_node.sh`

# Upgraded wrapper hides rank

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The rank was ambiguous.

**Cause:** The executable's name kept the suffix ` (deleted)`.

**Fix:** The suffix is removed.

**Test:** `tests/cases/selection/upgraded_wrapper_hides_rank.sh`

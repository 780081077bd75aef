# Long selector loses cause

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The rank was missing without its cause.

**Cause:** A node got only the names that it had listed.

**Fix:** It also gets the names that it reported as absent or undecided.

**Test:** `tests/cases/selection/long_selector_loses_cause.sh`

# Full quorum with missing node

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The write was applied, and reported as partial.

**Cause:** The share of a job of known size omits the nodes, which the report counts.

**Fix:** 100% requires that nothing is undecided.

**Test:** `tests/cases/selection/full_quorum_with_missing_node.sh`

# The child of an ambiguous rank was stopped

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** A write to `children/@all/ctl` was `complete`, although two nodes claimed the rank.

**Cause:** Only equal member names showed a conflict, and the other claimant had no child.

**Fix:** For a path into `children/`, each node also names its selected ranks.

**Test:** `tests/cases/selection/children_of_ambiguous_rank.sh`.

# Full quorum with missing member

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `quorum=100%` admitted a partial write.

**Cause:** Outside a job, the share did not count `missing_members`.

**Fix:** Every missing member counts against a percentage.

**Test:** `tests/cases/selection/full_quorum_with_missing_member.sh`

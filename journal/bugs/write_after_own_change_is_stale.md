# Write after own change is stale

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** On a FUSE union, a write after `futimens` failed with `ESTALE`.

**Cause:** As in read_after_copy_up_is_stale.md.

**Fix:** The same.

**Test:** `tests/cases/file_reads/read_after_copy_up_is_stale.sh`

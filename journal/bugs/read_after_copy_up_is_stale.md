# Read after copy up is stale

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** On a FUSE union, a read failed with `ESTALE` after the job had appended to a file of the lower branch.

**Cause:** The copy has another inode number, which the fix of open_file_follows_remote_replacement took for a
replacement.

**Fix:** Unions are exempt from that check.

**Test:** `tests/cases/file_reads/read_after_copy_up_is_stale.sh`

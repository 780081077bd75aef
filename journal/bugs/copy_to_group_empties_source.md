# Copy to group empties source

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The source and every copy were empty, with status 0.

**Cause:** The two paths have different `st_ino`, so `cp` truncated its own source.

**Fix:** An `O_TRUNC` open on the mount lists the caller's unread read-only descriptors in /proc, and fails with
`EBUSY` if a member is one of those files through another path. Cost: one more trip for a caller that has such a
descriptor.

**Test:** `tests/cases/file_writes/copy_to_group_empties_source.sh`

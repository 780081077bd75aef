# Rollback of group append cuts members

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `ftruncate` just before the file position after an append cut each member to about 4 KiB.

**Cause.** That position is the kernel's nominal size plus the appended bytes, and only its two ends were checked.

**Fix.** Each position between them needs members of exactly that size. After an `fstat` or `SEEK_END` of equal members,
the caller may use their real size, so the check ends.

**Test.** `tests/cases/file_writes/rollback_of_group_append_cuts_members.sh`.

# Sparse copy leaves short member

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** `dd conv=sparse,notrunc` to a group with unequal sizes succeeds, and leaves the shorter members short.

**Cause:** `dd` extends the file only if `fstat` gives less than it has written, and a group has the size of its
largest member.

**Fix:** None. With a smaller size, programs that write at the end would overwrite data.

**Test:** `tests/cases/file_writes/sparse_copy_leaves_short_member.sh`

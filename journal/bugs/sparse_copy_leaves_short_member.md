# Sparse copy leaves short member

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** `dd conv=sparse,notrunc` to a group with unequal sizes succeeds, and leaves the shorter members short.

**Cause:** `dd` extends the file only if `fstat` gives less than it has written, and a group has the size of its
largest member.

**Fix:** A caller that has moved its file position beyond the smallest member gets that member's size. Its `ftruncate`
at that position then extends the members, or fails if it would shorten one. The smallest size for every caller would
let programs that write at the end overwrite data.

**Test:** `tests/cases/file_writes/sparse_copy_leaves_short_member.sh`

# Sparse rsync to group keeps old bytes

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `rsync --inplace --sparse --no-whole-file` to a group leaves old bytes where its source has zeros.

**Cause.** `stat` of a group gives size 0, so rsync takes it for empty and seeks over the zeros.

**Fix.** None. The size 0 is documented, and with another one rsync would compare its source with the group's merged result.

**Test.** `tests/cases/file_writes/sparse_rsync_to_group_keeps_old_bytes.sh`, an expected failure.

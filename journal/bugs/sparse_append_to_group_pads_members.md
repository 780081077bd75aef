# Sparse append to group pads members

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `xz -dc FILE >> GROUP` padded shorter members with NUL bytes if the data started with zeros.

**Cause.** xz seeks over the zeros, so its write was behind the only position that was refused.

**Fix.** On a descriptor that was opened with `O_APPEND`, a sequential write behind an unverified end fails with `ESPIPE`.

**Test.** `tests/cases/file_writes/sparse_append_to_group_pads_members.sh`.

# Sendfile of created group is truncated

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `sendfile` from a group that its open had created returned only the start of the report.

**Cause.** A created inode has a size, so it did not count as a generated file.

**Fix.** A read of a writable group into the page cache fails with `EINVAL`. At or beyond the written size, the kernel
[sends no request](sendfile_after_seek_to_end.md). A nominal size would avoid that, but give appends a wrong file position.

**Test.** `tests/cases/file_writes/sendfile_of_created_group_is_truncated.sh`.

# Write after killed large write overwrites data

**Found by** an independent tester (a model), on e07e751.

**Symptom.** After a signal killed a program within a large write, the next write on the shared descriptor overwrote its
data.

**Cause.** The kernel had advanced the file position only by the parts that it had sent.

**Fix.** Each confirmed part maps the file position to the end of the written data.

**Test.** `tests/cases/file_writes/write_after_killed_large_write_overwrites_data.sh`.

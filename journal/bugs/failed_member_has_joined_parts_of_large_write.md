# Failed member has joined parts of large write

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A member that had the first MiB of a large write was `failed` in its report.

**Cause.** A node did not record that joined parts had changed the file, because none had ever followed them.

**Fix.** It records that, so a later error is `unknown`.

**Test.** `tests/cases/file_writes/failed_member_has_joined_parts_of_large_write.sh`.

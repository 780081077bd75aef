# Write after exec during large write is dropped

**Found by** an independent tester (a model), on e07e751.

**Symptom.** After an `execve` during a large write, the new program's write was confirmed but not applied.

**Cause.** The new program has the ID of the killed thread.

**Fix.** As in write_after_truncated_source_mapping_is_dropped.md.

**Test.** `tests/cases/file_writes/write_after_exec_during_large_write_is_dropped.sh`.

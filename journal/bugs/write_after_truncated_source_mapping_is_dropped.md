# Write after truncated source mapping is dropped

**Found by** an independent tester (a model), on e07e751.

**Symptom.** After a large write from a mapping whose file was truncated meanwhile, the next writes were confirmed but not
applied.

**Cause.** The kernel ended the call at a page fault, and the thread's next requests had the positions of its written
rest.

**Fix.** The front end writes ahead only from private anonymous memory, which no other process can remove. A request is
only confirmed if `/proc/PID/syscall` shows no other call.

**Test.** `tests/cases/file_writes/write_after_truncated_source_mapping_is_dropped.sh`.

# Find aborts on recreated directories

**Found by** an independent tester (a model), on e07e751.

**Symptom.** `find` and `du` aborted or reported a cycle while a job recreated directories.

**Cause.** The mount compared a directory with the cached inode numbers of its ancestors, which the file system reuses.
Also, the status of an open directory failed after its removal, and these programs take two such failures for a cycle.

**Fix.** The node compares it with the ancestors that the same lookup has pinned. A removed directory keeps its last
status for the thread that has it open.

**Test.** `tests/cases/file_reads/find_aborts_on_recreated_directories.sh`.

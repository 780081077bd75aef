# Removed open directory exists

**Found by** an independent tester (a model), on f0b00f3.

**Symptom.** For a second, `stat` of a removed directory succeeds in a thread that has it open.

**Cause.** Since 010117b `fstat` of it succeeds, which `find` needs. FUSE has one request for both.

**Fix.** After the node's `ENOENT`, the front end reads the thread's system call, and fails a `stat` of a path. If it may
not trace the caller, it cannot tell the two apart and keeps the answer that `find` needs.

**Test.** `tests/cases/file_reads/removed_open_directory_exists.sh`.

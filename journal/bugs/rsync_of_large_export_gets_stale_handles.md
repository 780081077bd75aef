# Rsync of large export gets stale handles

**Found by** an independent tester (a model), on e07e751.

**Symptom.** With `--memory-budget 32`, rsync of 4,000 directories fails with `ESTALE`.

**Cause.** The front end evicts a directory whose entry the kernel caches for up to a second more. A new `O_PATH`
descriptor then has the evicted inode, which the kernel cannot look up again.

**Fix.** A directory below `files` is pinned while the kernel may cache its entry. If half of the table is pinned, the entry
is not cached, so the memory stays bounded and each use costs a lookup.

**Test.** `tests/cases/file_reads/rsync_of_large_export_gets_stale_handles.sh`.

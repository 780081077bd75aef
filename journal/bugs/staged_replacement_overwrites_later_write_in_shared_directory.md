# Staged replacement overwrites later write in shared directory

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A close restored earlier bytes over a later replacement through one node of a shared directory.

**Cause.** Only that node knew of the later write.

**Fix.** A node skips its commit if the file has been rewritten since the descriptor's last write. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/staged_replacement_overwrites_later_write_in_shared_directory.sh`.

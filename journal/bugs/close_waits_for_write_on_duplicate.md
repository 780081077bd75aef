# Close waits for write on duplicate

**Found by** a developer (a model), on 5760c04.

**Symptom.** Closing any duplicate of a descriptor on the mount waited for a slow write on another.

**Cause.** `fuse_flush` takes the inode's lock, which a write holds.

**Fix.** An open whose close has nothing to report has `FOPEN_NOFLUSH`. Before Linux 5.16, the kernel ignores that flag.

**Test.** `tests/cases/deadlines/close_waits_for_write_on_duplicate.sh`.

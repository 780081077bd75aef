# Slow sync reverts later copy in shared directory

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A replacement with a slow `fsync` was renamed over a later copy in a shared directory.

**Cause.** Nothing checked the write's expiry after the `fsync`.

**Fix.** The check directly precedes the rename.

**Test.** `tests/cases/late_writes/slow_sync_reverts_later_copy_in_shared_directory.sh`.

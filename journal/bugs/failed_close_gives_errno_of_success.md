# Failed close gives errno of success

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** Node.js exited with 0 after a failed commit.

**Cause.** `close` gave the internal code `EINPROGRESS`, which libuv takes for success.

**Fix.** The mount gives `ENOSPC` or `EIO`. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/failed_close_gives_errno_of_success.sh`.

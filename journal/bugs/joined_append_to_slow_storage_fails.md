# Joined append to slow storage fails

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** An append to storage below 1 MiB/s fails with `EIO`, and its member is `unknown`.

**Cause.** The node [joins 1 MiB for each second](large_append_to_slow_storage_fails.md) of the timeout into one write.

**Fix.** None.

**Test.** `tests/cases/file_writes/joined_append_to_slow_storage_fails.sh`, an expected failure.

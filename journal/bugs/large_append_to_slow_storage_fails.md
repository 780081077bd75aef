# Large append to slow storage fails

**Found by** an independent tester (a model), on e07e751.

**Symptom.** An append of 12 MiB to slow storage failed with `EIO`. In 5760c04, each MiB had its own timeout.

**Cause.** The node wrote up to 16 MiB within one timeout.

**Fix.** It joins 1 MiB for each second of the timeout. A longer timeout for the last part would instead let a hung member
exceed the deadline. Storage below 1 MiB/s can still make such an append `unknown`.

**Test.** `tests/cases/file_writes/large_append_to_slow_storage_fails.sh`.

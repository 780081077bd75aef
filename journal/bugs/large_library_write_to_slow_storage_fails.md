# Large library write to slow storage fails

**Found by** an independent tester (a model), on fefe657.

**Symptom.** A library write of 32 MiB to a single file on slow storage timed out. In 5760c04, each part had its own timeout.

**Cause.** The node joined up to 64 MiB, and wrote them within one timeout.

**Fix.** Above 1 MiB, it joins only an append, within [the limit of the mount](large_append_to_slow_storage_fails.md).

**Test.** `tests/cases/file_writes/large_library_write_to_slow_storage_fails.sh`.

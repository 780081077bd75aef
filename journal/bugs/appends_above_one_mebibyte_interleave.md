# Appends above one mebibyte interleave

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** Concurrent appends above 1 MiB through the mount interleave.

**Cause:** The kernel splits them, and a request does not say whether another part follows. Other paths and the job
write to the same file.

**Fix:** The front end sends the whole call, as in short_count_of_large_group_write.md, and the node joins the parts of an
append of up to 16 MiB. Cost: each append on the mount now reads `/proc/PID/syscall`, as other writes did.
large_append_to_slow_storage_fails.md has the limit for short timeouts.

**Test:** `tests/cases/file_writes/appends_above_one_mebibyte_interleave.sh`

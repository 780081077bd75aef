# Short count of large group write

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A group write above 1 MiB returns a short count when a later part fails.

**Cause:** The kernel sends one part after the other, and `fuse_direct_io` returns the count so far instead of a later
part's error. The server sees the next part only after it has confirmed the previous one.

**Fix:** None is possible in the server: a full count would hide the failure. The count is right for every member, and
the next write fails.

**Test:** `tests/cases/file_writes/short_count_of_large_group_write.sh`

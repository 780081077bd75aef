# Stale size of open file

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** While the node was silent, `SEEK_END` gave an old size, and the next write overwrote lines.

**Cause:** An error fell back to the status of the lookup.

**Fix:** The error is returned.

**Test:** `tests/cases/file_writes/stale_size_of_open_file.sh`

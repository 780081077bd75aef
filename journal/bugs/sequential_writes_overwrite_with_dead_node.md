# Sequential writes overwrite with dead node

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Each write overwrote the previous one.

**Cause:** A failed write does not advance the offset, although members applied it.

**Fix:** The next sequential write may be a retry or not, so real files fail it with `ESPIPE` in the report. Cost: a
retry needs `pwrite` or `lseek`.

**Test:** `tests/cases/file_writes/sequential_writes_overwrite_with_dead_node.sh`

# Truncate after single append loses data

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** After an append to a single file, `ftruncate` at the file position cut the job's lines.

**Cause:** The kernel derives the position from its cached size, and only groups checked it.

**Fix:** The call fails with `ESPIPE` unless the file has that size. FUSE cannot correct the position.

**Test:** `tests/cases/file_writes/truncate_after_single_append_loses_data.sh`

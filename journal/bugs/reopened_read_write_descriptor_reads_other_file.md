# Reopened read write descriptor reads other file

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** After a rotation, `/dev/stdin` of an `O_RDWR` descriptor was the new file.

**Cause:** Only read-only descriptors share their pinned file.

**Fix:** The open fails with `ESTALE` unless the path still leads to the pinned file.

**Test:** `tests/cases/file_reads/reopened_read_write_descriptor_reads_other_file.sh`

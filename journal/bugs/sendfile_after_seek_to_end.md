# Sendfile after seek to end

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** After `SEEK_END`, `sendfile` of a generated file returns 0.

**Cause:** Both use the size of the kernel's inode, which the seek sets to the documented 0. No request lies between
them.

**Fix:** None. Another size, or an error from the seek, would break programs that rely on the 0.

**Test:** `tests/cases/file_reads/sendfile_after_seek_to_end.sh`

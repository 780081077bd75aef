# Exported proc file mixes versions

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A read of a procfs file ended with the tail of a later version.

**Cause:** Each read opened the file again.

**Fix:** A pseudo file keeps its descriptor until the next read at offset 0.

**Test:** `tests/cases/file_reads/exported_proc_file_mixes_versions.sh`

# Copy of exported proc file is empty

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `shutil.copyfile` of an exported procfs file made an empty copy.

**Cause:** `sendfile` sends no request for size 0.

**Fix:** A read-only open of a file of size 0 gives the kernel's inode a nominal size.

**Test:** `tests/cases/file_reads/copy_of_exported_proc_file_is_empty.sh`

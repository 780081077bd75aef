# Open file follows remote replacement

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** After another host had replaced a file on a FUSE file system, a write on an earlier descriptor changed
the new file.

**Cause:** Each call reopens an `O_PATH` descriptor, which such a file system resolves by name.

**Fix:** A write, or a read that is not from the start, fails with `ESTALE` if the inode number has changed, as on
NFS. A real descriptor for each pin would open every file that is looked up, and its close could block. A file system
that passes no inode numbers on keeps the bug.

**Test:** `tests/cases/file_writes/open_file_follows_remote_replacement.sh`

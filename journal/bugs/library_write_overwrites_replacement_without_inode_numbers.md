# Library write overwrites replacement without inode numbers

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** On a FUSE export without inode numbers, a library's first write overwrote the file that had replaced the opened one.

**Cause.** The node opened the file for writing only at that write.

**Fix.** An open without `O_CREAT` does it at once. With `O_CREAT` it does not, because `stat` of a group makes the same open, and a union
file system would copy each file. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/library_write_overwrites_replacement_without_inode_numbers.sh`.

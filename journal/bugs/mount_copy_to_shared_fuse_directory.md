# Mount copy to shared fuse directory

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `cp` of a new file to a shared bindfs directory failed with `EEXIST` and left an empty file.

**Cause.** libfuse 2 ignores a change of the access time alone, which holds [the creation token](mount_copy_to_shared_directory.md).

**Fix.** The same call sets the new file's modification time to the current time.

**Test.** `tests/cases/file_writes/mount_copy_to_shared_fuse_directory.sh`.

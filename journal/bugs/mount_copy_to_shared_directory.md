# Mount copy to shared directory

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** It failed with `EEXIST` and left an empty file.

**Cause:** One member's `O_EXCL` creation failed the others.

**Fix:** The creator marks the file with a random access time until the open returns, by which the other members
recognize it. Cost: up to two more trips for an `O_EXCL` open of a group.

**Test:** `tests/cases/file_writes/mount_copy_to_shared_directory.sh`

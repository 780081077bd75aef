# Copy of growing shared file empties source

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** `cp` to a group on the mount emptied its own source on a shared file system if the job was appending to
it.

**Cause:** Across hosts, the size and the modification time had to be equal too.

**Fix:** For a file that is not local, the inode number suffices if either side has changed within two minutes. For
local files it does not, because hosts with one disk image have equal numbers.

**Test:** `tests/cases/file_writes/copy_of_growing_shared_file_empties_source.sh`

# Failed copy to group loses old content

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** After a `cp` to the mount that fails, a member has neither its old content nor the new one.

**Cause.** As with a local file, the open truncates, so that the file keeps its inode.

**Fix.** None.

**Test.** `tests/cases/file_writes/failed_copy_to_group_loses_old_content.sh`, an expected failure.

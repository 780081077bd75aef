# Reopened output truncates other file on shared mount

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** After another host's rotation on a shared file system, `> /dev/stderr` on a descriptor of the old file empties
the new one.

**Cause.** Probably this: each error of `read_version` counts as proof that the open file still has its path.

**Fix.** None attempted yet.

**Test.** `tests/cases/file_writes/reopened_output_truncates_other_file_on_shared_mount.sh`, an expected failure.

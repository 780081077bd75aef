# Reopened output truncates other file after restart

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** After a rotation and a restart of the node server, `> /dev/stderr` on a descriptor of the old file empties the
new one.

**Cause.** Each error of `read_version` counted as proof that the open file still had its path.

**Fix.** The open pins the file at the path, compares it with the pinned one, and only then applies `O_TRUNC`. If the
pinned file does not answer, its last known version stands for it.

**Test.** `tests/cases/file_writes/reopened_output_truncates_other_file_after_restart.sh`.

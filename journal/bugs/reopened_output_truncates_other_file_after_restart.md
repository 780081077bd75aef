# Reopened output truncates other file after restart

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** After a rotation and a restart of the node server, `> /dev/stderr` on a descriptor of the old file empties the
new one.

**Cause.** Each error of `read_version` counts as proof that the open file still has its path. Only `EINVAL` should, but
`bound_file_shares_stale_open` then needs a comparison with `stat_path`.

**Fix.** None attempted yet.

**Test.** `tests/cases/file_writes/reopened_output_truncates_other_file_after_restart.sh`, an expected failure.

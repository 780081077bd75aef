# Reopened input reads other file after restart

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** After a replacement and a restart of the node server, `/dev/stdin` gives the new file.

**Cause.** Each error of `read_version` counts as proof that the open file still has its path.

**Fix.** As in reopened_output_truncates_other_file_after_restart.md.

**Test.** `tests/cases/file_reads/reopened_input_reads_other_file_after_restart.sh`.

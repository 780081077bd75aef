# Brief diff of large view file fails

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** `tgfs diff -q` through a view gave `EFBIG` above 64 MiB.

**Cause.** It used digests only for paths with `/files/`.

**Fix.** It uses them for all but stacks.

**Test.** `tests/cases/name_changes/brief_diff_of_large_view_file_fails.sh`.

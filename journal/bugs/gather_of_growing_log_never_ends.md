# Gather of growing log never ends

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** Through a link of 50 ms, `--gather`, `tgfs read` and `read_bytes` of a growing log never returned.

**Cause.** They ended only at an empty read.

**Fix.** They end at a short one.

**Test.** `tests/cases/name_changes/gather_of_growing_log_never_ends.sh`.

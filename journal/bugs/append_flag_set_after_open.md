# Append flag set after open

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The write overwrote the start of each file.

**Cause:** Only the flags of the open were used.

**Fix:** Each write takes `O_APPEND` and `O_SYNC` from its own request.

**Test:** `tests/cases/file_writes/append_flag_set_after_open.sh`

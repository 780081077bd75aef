# Follow single future file never ends

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `tgfs_read_all` never returned.

**Cause:** The missing file was read by ranges, as a real file.

**Fix:** Files of `follow/` are always generated files.

**Test:** `tests/cases/log_following/follow_single_future_file_never_ends.sh`

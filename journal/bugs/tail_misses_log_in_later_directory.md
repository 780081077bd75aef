# Tail misses log in later directory

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `tail -f` never followed a log whose directory was created later.

**Cause:** The node was no member.

**Fix:** With `O_CREAT`, `follow/` includes missing directories.

**Test:** `tests/cases/log_following/tail_misses_log_in_later_directory.sh`

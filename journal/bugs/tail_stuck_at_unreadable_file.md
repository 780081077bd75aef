# Tail stuck at unreadable file

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** An unreadable file that briefly had the name ended all output.

**Cause:** Each poll failed on it.

**Fix:** It is skipped once it has a successor, with a diagnostic unless it is empty.

**Test:** `tests/cases/log_following/tail_stuck_at_unreadable_file.sh`

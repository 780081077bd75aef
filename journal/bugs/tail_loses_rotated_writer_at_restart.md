# Tail loses rotated writer at restart

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** After a node server's restart, the later lines of a rotated file were lost without a diagnostic.

**Cause:** The saved position covered only the current file.

**Fix:** The client saves and restores the positions in the rotated files too. They are sent only when they change, so
equal batches still merge.

**Test:** `tests/cases/log_following/tail_loses_rotated_writer_at_restart.sh`

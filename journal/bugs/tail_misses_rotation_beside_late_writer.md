# Tail misses rotation beside late writer

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** After two rotations between two polls, the second file's lines are lost without a diagnostic if a writer
still appends to the first.

**Cause:** An unseen file counts only if it was modified after the current one.

**Fix:** None. Birth times would give a false diagnostic for each compressed older file.

**Test:** `tests/cases/log_following/tail_misses_rotation_beside_late_writer.sh`

# Tail misses rotation beside late writer

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** After two rotations between two polls, the second file's lines are lost without a diagnostic if a writer
still appends to the first.

**Cause:** An unseen file counts only if it was modified after the current one.

**Fix:** A later birth time counts too, except for names such as LOG.2.gz, which would give a false diagnostic at each
rotation. A file system without birth times keeps the limit.

**Test:** `tests/cases/log_following/tail_misses_rotation_beside_late_writer.sh`

# Tail misses rotation with infix

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** Two rotations to names such as `app.1.log` lost lines without a diagnostic.

**Cause:** A rotated name had to start with the log's whole name.

**Fix:** The number can also come before the extension.

**Test:** `tests/cases/log_following/tail_misses_rotation_with_infix.sh`

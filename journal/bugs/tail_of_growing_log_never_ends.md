# Tail of growing log never ends

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `tail` without `-f` went on printing appended lines.

**Cause:** The cursor had no end.

**Fix:** `cursor=snapshot`.

**Test:** `tests/cases/log_following/tail_of_growing_log_never_ends.sh`

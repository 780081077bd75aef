# `follow/` never advanced through a named group

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** An acknowledgement was `complete`, and the same batch came again.

**Cause:** Each call looked the file up, and so got a new cursor.

**Fix:** See `named_group_does_not_pin_files.md`.

**Test:** `tests/cases/named_groups/follow_through_named_group.sh`.

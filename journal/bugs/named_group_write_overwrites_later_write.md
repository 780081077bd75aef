# An `unknown` write through a named group overwrote a later one

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The file had the earlier write's content after the later one was confirmed.

**Cause:** An open through a named group sent nothing. The nodes looked the path up for each call, and queued the call by the
member's directory.

**Fix:** See `named_group_does_not_pin_files.md`.

**Test:** `tests/cases/named_groups/named_group_write_overwrites_later_write.sh`.

# A named group wrote to a later process

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `stop` on an old descriptor stopped the process that had taken an exited rank's number.

**Cause:** An open through a named group sent nothing. The nodes looked the path up for each call, and queued the call by the
member's directory.

**Fix:** See `named_group_does_not_pin_files.md`.

**Test:** `tests/cases/named_groups/named_group_writes_to_later_process.sh`.

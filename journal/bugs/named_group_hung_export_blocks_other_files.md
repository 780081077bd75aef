# One hung export blocked a node's other files in named groups

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Healthy exports and `resume` failed through every named group of nodes.

**Cause:** An open through a named group sent nothing. The nodes looked the path up for each call, and queued the call by the
member's directory.

**Fix:** See `named_group_does_not_pin_files.md`. The lookups are queued by member and path.

**Test:** `tests/cases/named_groups/named_group_hung_export_blocks_other_files.sh`.

# A named group did not pin its files

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** After a rename, one sequential read mixed two files, and a write overwrote the file that had the name by then.

**Cause:** An open through a named group sent nothing. The nodes looked the path up for each call, and queued the call by the
member's directory.

**Fix:** The open sends a `PinOperation`, and the nodes keep the files as a group of their own, so all later calls take the
code of `nodes/`. Cost: one more trip for each open, and a node that misses the open fails on that descriptor with `ESTALE`.
The files of a member that is a process need no trip, because the member pins them.

**Test:** `tests/cases/named_groups/named_group_does_not_pin_files.sh`.

# Truncate after group append loses data

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** An append and a truncation at the file position cut each file to the size of the append.

**Cause:** The kernel derives the position from the group's size 0.

**Fix:** As for write_after_seek_to_end_of_group. An `ftruncate` at an unverified end is checked against the members
first.

**Test:** `tests/cases/file_writes/truncate_after_group_append_loses_data.sh`

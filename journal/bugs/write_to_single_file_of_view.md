# Write to single file of view

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The write failed with `EISDIR`.

**Cause:** `O_CREAT` made every node a member.

**Fix:** An existing single file is opened without creation.

**Test:** `tests/cases/file_writes/write_to_single_file_of_view.sh`

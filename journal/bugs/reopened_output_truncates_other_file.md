# Reopened output truncates other file

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** After a rotation, `> /dev/stderr` on a descriptor of the old log emptied the new one.

**Cause:** An open for writing resolved the path again.

**Fix:** It fails with `ESTALE` unless the path still leads to the pinned file.

**Test:** `tests/cases/file_writes/reopened_output_truncates_other_file.sh`

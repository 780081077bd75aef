# Size of open file after rotation

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** They gave the new file's size.

**Cause:** They looked the path up.

**Fix:** They ask the pinned file.

**Test:** `tests/cases/file_reads/size_of_open_file_after_rotation.sh`

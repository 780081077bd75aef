# Tail loses lines of rotated file

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A second writer's lines in a rotated file were lost.

**Cause:** The old file was released once its successor had data.

**Fix:** Up to 8 old files are polled until they have been idle for 10 minutes.

**Test:** `tests/cases/log_following/tail_loses_lines_of_rotated_file.sh`

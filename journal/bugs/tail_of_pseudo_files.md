# Tail of pseudo files

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `tail -n 1` printed no line of a sysfs file and all of a procfs file.

**Cause:** It trusted `st_size`.

**Fix:** A pseudo file is read into memory first.

**Test:** `tests/cases/log_following/tail_of_pseudo_files.sh`

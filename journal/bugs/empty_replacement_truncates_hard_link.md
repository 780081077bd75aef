# Empty replacement truncates hard link

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A hard link lost its content.

**Cause:** Empty content was a truncation in place.

**Fix:** It is staged and renamed like any other. Cost: it needs write access to the directory.

**Test:** `tests/cases/file_writes/empty_replacement_truncates_hard_link.sh`

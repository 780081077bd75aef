# Single read of undecided file

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** They gave unlabeled offsets.

**Cause:** Only the read at the end of the file had the error.

**Fix:** The close returns it if no read has. Cost: a `FLUSH` request for each single generated file.

**Test:** `tests/cases/file_reads/single_read_of_undecided_file.sh`

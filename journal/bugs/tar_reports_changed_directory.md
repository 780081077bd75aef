# Tar reports changed directory

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `tar -c` of an unchanged exported directory reported a change.

**Cause.** The times of each directory were the current time.

**Fix.** An exported directory of one node has its own times. Cost: `ls -l` takes one trip for each subdirectory.

**Test.** `tests/cases/file_reads/tar_reports_changed_directory.sh`.

# Appending rsync cuts longer members

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `rsync --append` to a group cuts the members that are longer than its source.

**Cause.** `stat` of a group gives size 0, so rsync writes the whole source and then truncates at its end.

**Fix.** None, as in sparse_rsync_to_group_keeps_old_bytes.md. `rsync --inplace` needs the same truncation.

**Test.** `tests/cases/file_writes/appending_rsync_cuts_longer_members.sh`, an expected failure.

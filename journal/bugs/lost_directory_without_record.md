# Lost directory without record

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Results were `complete` without the old nodes.

**Cause:** The failure to write the record was only logged.

**Fix:** The record then goes to `/var/tmp` or `/tmp`, as does that of a key from standard input.

**Test:** `tests/cases/roster/lost_directory_without_record.sh`

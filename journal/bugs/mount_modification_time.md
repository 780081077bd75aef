# Mount modification time

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** It was always the current time.

**Cause:** Lookups carried no time.

**Fix:** They carry a `FileVersion`.

**Test:** `tests/cases/file_reads/mount_modification_time.sh`

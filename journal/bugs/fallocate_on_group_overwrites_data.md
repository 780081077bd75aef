# Fallocate on group overwrites data

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `posix_fallocate` on a group wrote NULs over its content.

**Cause:** The mount had no handler, and glibc's emulation trusted the size 0.

**Fix:** `WriteMode::kAllocate`.

**Test:** `tests/cases/file_writes/fallocate_on_group_overwrites_data.sh`

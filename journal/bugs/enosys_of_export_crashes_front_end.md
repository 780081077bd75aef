# Enosys of export crashes front end

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The front end aborted.

**Cause:** The kernel takes `ENOSYS` from `OPEN` to mean that no open is needed.

**Fix:** The mount replies `EOPNOTSUPP`.

**Test:** `tests/cases/crashes/enosys_of_export_crashes_front_end.sh`

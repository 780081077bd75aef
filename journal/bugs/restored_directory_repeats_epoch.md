# Restored directory repeats epoch

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A `complete` read returned another file's content.

**Cause:** An equal epoch and roster ID passed as current, so operation numbers repeated and a node answered from its
ledger.

**Fix:** The session state has a random ID for each start. A daemon refuses a known epoch with another ID, and its join
raises the epoch.

**Test:** `tests/cases/roster/restored_directory_repeats_epoch.sh`

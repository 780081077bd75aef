# Complete after unsaved roster

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** After a crash, results were `complete` without those nodes.

**Cause:** The front end confirmed joins after a failed save.

**Fix:** `RosterSaver` writes and synchronizes each batch of joins on a worker thread before they enter the roster. A
failed save refuses new daemons, and is repeated each second. Each batch waits for one `fdatasync`.

**Test:** `tests/cases/roster/complete_after_unsaved_roster.sh`

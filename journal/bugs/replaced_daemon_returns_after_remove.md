# Replaced daemon returns after remove

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** It took its name back.

**Cause:** The restored roster dropped removed entries with their generations.

**Fix:** They are restored as removed entries.

**Test:** `tests/cases/roster/replaced_daemon_returns_after_remove.sh`

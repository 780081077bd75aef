# Replaced daemon returns after lost directory

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** After a lost directory, a replaced node server took its name back and served old content.

**Cause:** The session record had no generations.

**Fix:** It has them, and they also invalidate older entries of a restored roster.

**Test:** `tests/cases/roster/replaced_daemon_returns_after_lost_directory.sh`

# A large write waited one timeout for each part

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** With a paused front end, a write of 8 MiB blocked for 16 timeouts.

**Cause:** The library can't see the progress of the parts.

**Fix:** After each timeout without a reply, it asks on a second connection whether the front end still answers.

**Test:** `tests/cases/deadlines/large_write_ignores_timeout.sh`.

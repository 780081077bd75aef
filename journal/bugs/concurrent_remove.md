# Concurrent remove

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Concurrent `tgfs remove` commands lose names, so `down` neither names those nodes nor resumes their ranks.

**Cause.** `tgfs/launch/session_stop.cpp` read-modify-write of `removed_nodes` without a lock.

**Fix.** `remove` takes the launch lock, and saves the list before it changes the roster.

**Test.** `tests/cases/recovery/concurrent_remove.sh`.

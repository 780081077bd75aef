# Down in own allocation

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** `down` of a session with its own allocation left the ranks of a killed node server stopped.

**Cause.** It took the end of that allocation as confirmation, although the ranks are not part of it.

**Fix.** It makes a new allocation of the unconfirmed nodes, which stay pending if it is not granted in time.

**Test.** `tests/cases/recovery/down_in_own_allocation.sh`.

# Mutex unlocked by worker is hung

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The job was `hung` while the worker computed.

**Cause.** A self-edge was a permanent deadlock.

**Fix.** It is permanent only if no other thread may be working. In shared memory it is no edge.

**Test.** `tests/cases/false_hung/mutex_unlocked_by_worker_is_hung.sh`.

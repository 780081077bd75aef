# Holder of open file description lock

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The waiters were the suspects.

**Cause.** Locks were matched by PID, which is -1 for this kind.

**Fix.** They are matched by the contended lock that a descriptor of the file holds.

**Test.** `tests/cases/suspects/holder_of_open_file_description_lock.sh`.

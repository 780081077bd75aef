# Shared mutex between containers is hung

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The waiter "waited for a mutex that it owns".

**Cause.** The owner's ID was looked up among the waiter's own threads.

**Fix.** The owner is the only process that maps the mutex and has that ID in its own PID namespace. If several do, it
is unknown.

**Test.** `tests/cases/false_hung/shared_mutex_between_containers_is_hung.sh`.

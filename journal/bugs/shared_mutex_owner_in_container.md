# Shared mutex owner in container

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The owner was an `exited thread`, and the waiter the suspect.

**Cause.** The container's ID was looked up on the host.

**Fix.** The ID is looked up in the namespace of each process that maps the mutex.

**Test.** `tests/cases/suspects/shared_mutex_owner_in_container.sh`.

# Lease during group stop never ends

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A rank stayed stopped after two sessions had released their leases.

**Cause.** Its main thread was in a long system call during the group stop, so the process counted as running. The second SIGSTOP
stayed pending, and counted as another program's.

**Fix.** After a running thread, `read_stop_state` looks for a stopped one.

**Test.** `tests/cases/leases/lease_during_group_stop_never_ends.sh`.

# Offline mount fails reads of other clients

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** While a mount with a staged append was offline, other clients' calls with `timeout=200ms` failed.

**Cause.** Each waited 500 ms for the mount's barrier.

**Fix.** The wait takes at most a quarter of what remains of the call's `timeout`.

**Test.** `tests/cases/remote_clients/offline_mount_fails_reads_of_other_clients.sh`.

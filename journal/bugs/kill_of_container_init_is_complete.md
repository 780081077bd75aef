# Kill of container init is complete

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `kill` of PID 1 of the node server's container was `ok`, but the process lived on.

**Cause.** Linux discards SIGKILL and SIGSTOP for it without an error.

**Fix.** Both fail with `EPERM`.

**Test.** `tests/cases/leases/kill_of_container_init_is_complete.sh`.

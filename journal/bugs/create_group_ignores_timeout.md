# Create group ignores timeout

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** With a paused front end, `tgfs_create_group` with `timeout=200ms` took 5.25 s.

**Cause.** Its first request had the default timeout, and so had the removal after a failure.

**Fix.** The first request has the selection's timeout, and the removal after a timeout is not awaited.

**Test.** `tests/cases/remote_clients/create_group_ignores_timeout.sh`.
